"""Each variant's effect, estimated by least squares from runs that may combine several variants."""

import json
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import pandas as pd


def read_runs(paths: Iterable[Path]) -> pd.DataFrame:
    """Return one row per run of a chain that some run has solved completely."""
    runs = pd.DataFrame(json.loads(line) for path in paths for line in path.read_text().splitlines())
    runs["workload"] = runs["chain"].str.partition("/")[0]
    runs["has_failed"] = [bool(solves[-1][2]) for solves in runs["solves"]]
    runs["mean_iterations"] = [np.mean([solve[0] for solve in solves]) for solves in runs["solves"]]
    return runs[~runs.groupby("chain")["has_failed"].transform("all")]


def estimate_effects(runs: pd.DataFrame, values: pd.Series) -> pd.DataFrame:
    """Return each variant's additive ``effect`` on ``values`` within a chain, and its standard ``error``."""
    design = runs["variants"].str.join("|").str.get_dummies()
    design, values = (each - each.groupby(runs["chain"]).transform("mean") for each in (design, values))
    inverse = np.linalg.pinv(design.T @ design)
    effects = inverse @ (design.T @ values).to_numpy()
    degrees_of_freedom = max(len(runs) - runs["chain"].nunique() - len(effects), 1)
    variance = ((values - design @ effects) ** 2).sum() / degrees_of_freedom
    return pd.DataFrame({"effect": effects, "error": np.sqrt(variance * inverse.diagonal())}, design.columns)


def print_report(runs: pd.DataFrame) -> None:
    effects = {
        workload: estimate_effects(group, np.log(group["mean_iterations"]))
        for workload, group in runs.groupby("workload")
    }
    with_feeders = runs[~runs["workload"].isin(["pglib", "infeasible"])]
    if len(with_feeders):
        effects["with feeders"] = estimate_effects(with_feeders, np.log(with_feeders["mean_iterations"]))
        effects["their CPU"] = estimate_effects(with_feeders, np.log(with_feeders["cpu_seconds"]))
    effects = {name: np.expm1(each) for name, each in effects.items()}
    effects["failed chains"] = estimate_effects(runs, runs["has_failed"].astype(float))
    table = pd.DataFrame({name: each["effect"] for name, each in effects.items()})
    table.loc["(standard error)"] = [each["error"].median() for each in effects.values()]
    print("Change of a chain's mean iterations and CPU time in %, and of its failure rate in percentage points")
    print((100 * table).round(1).to_string())

    solves = runs[runs["variants"].str.len() <= 1].explode("solves")
    if solves.empty:
        return
    solves["iterations"], solves["has_failed"] = solves["solves"].str[0], solves["solves"].str[2].astype(bool)
    groups = solves.groupby([solves["variants"].str.join("").replace("", "(none)"), "workload"])
    summary = groups["iterations"].describe(percentiles=[0.5, 0.9]).drop(columns=["std", "min"])
    print("\nIterations per solve in the runs with at most one variant")
    print(summary.assign(failed=groups["has_failed"].sum()).round(1).to_string())
