"""The ablation benchmark's variants, and its estimate of their effects."""

import random
import tomllib
from dataclasses import replace
from pathlib import Path

import pandas as pd
import pytest

from benchmarks.ablation import report
from tdopf.solver.options import DEFAULT_OPTIONS


def test_every_variant_changes_existing_options():
    variants = tomllib.loads(Path(report.__file__).with_name("variants.toml").read_text())
    assert [name for name, changes in variants.items() if replace(DEFAULT_OPTIONS, **changes) == DEFAULT_OPTIONS] == []


def test_effects_are_separated_from_each_other_and_from_the_chains():
    effects, offsets, generator = {"a": 0.2, "b": 0.0, "c": -0.1}, {"easy": 1.0, "hard": 5.0}, random.Random(0)
    # The hard chain has more variants, which would bias a comparison of means.
    rows = [
        (chain, [name for name in effects if generator.random() < offset / 7])
        for chain, offset in offsets.items()
        for _ in range(20)
    ]
    values = pd.Series([offsets[chain] + sum(map(effects.get, names)) for chain, names in rows])
    estimates = report.estimate_effects(pd.DataFrame(rows, columns=["chain", "variants"]), values)
    assert estimates["effect"].to_dict() == pytest.approx(effects)
