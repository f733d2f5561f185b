"""The conversion of ``[security]`` to a policy, whose outages are rows of the network."""

from collections.abc import Callable, Sequence

import numpy as np
from msgspec import structs

from tdopf.formats.grid.configuration import SecurityConfiguration
from tdopf.model.arrays import BoolArray
from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.errors import InputError
from tdopf.model.grid import GridHeader
from tdopf.model.identifiers import IDENTIFIER_FORMS, create_alias_resolver, describe_ambiguous_name, normalize_name
from tdopf.model.security import SecurityPolicy, apply_post_outage_limits, select_outages
from tdopf.model.transmission import TransmissionNetwork

_OutageSelection = dict[str, BoolArray]  # By "branch" and "gen", per row.


def convert_security(configuration: SecurityConfiguration, header: GridHeader, source: str) -> SecurityPolicy:
    """Raise ``InputError`` with every name that identifies no branch or generator of ``header``."""
    values, problems, resolve_alias = structs.asdict(configuration), list[str](), create_alias_resolver(header)
    included, excluded = (
        _select_rows(values.pop(key), header, resolve_alias, f"{source}: security.{key}", problems)
        for key in ("outages", "excluded_outages")
    )
    if problems:
        raise InputError(*problems)
    branches, generators = (included[name] & ~excluded[name] for name in ("branch", "gen"))
    if not (branches.any() or generators.any()):
        raise InputError(
            f"{source}: security.outages selects no outage that security.excluded_outages does not exclude"
        )
    return SecurityPolicy(None if branches.all() else branches, None if generators.all() else generators, **values)


def _select_rows(
    names: Sequence[str], header: GridHeader, resolve_alias: Callable[[str], str], source: str, problems: list[str]
) -> _OutageSelection:
    network = header.transmission
    selection = {
        "branch": np.zeros_like(network.branches.in_service),
        "gen": np.zeros_like(network.generators.in_service),
    }
    for name in names:
        prefix, _, row = resolve_alias(normalize_name(name)).partition(".")
        if prefix not in selection:
            problems.append(f"{source}: {name!r}: expected a branch or a generator, such as 'branch.7' or 'gen.*'")
        elif row == "*":
            selection[prefix][:] = True
        elif row.isascii() and row.isdigit() and len(row) < 10 and 1 <= int(row) <= len(selection[prefix]):
            selection[prefix][int(row) - 1] = True
        else:
            identifiers: dict[str, Sequence[str]] = {"gen": header.generator_names, "branch": header.branch_names}
            ambiguity = describe_ambiguous_name(network, identifiers, header.joined_bus_numbers, name)
            unknown = f"unknown element; the network has {prefix}.1 to {prefix}.{len(selection[prefix])}"
            problems.append(f"{source}: {name!r}: {ambiguity or f'{unknown}, each named by {IDENTIFIER_FORMS}'}")
    return selection


def list_security_warnings(policy: SecurityPolicy, network: TransmissionNetwork, source: str) -> list[str]:
    warnings, in_service = [], network.branches.in_service
    intact_mva = compute_end_limits(network.branches).min(axis=1)
    limit_mva = compute_end_limits(apply_post_outage_limits(network, policy).branches).min(axis=1)
    if (is_lower := in_service & (limit_mva < intact_mva)).any():
        row = is_lower.argmax()
        warnings.append(
            f"{source}: the post-outage rating of {is_lower.sum()} branch(es) is below rating A, such as "
            f"{limit_mva[row]:g} MVA instead of {intact_mva[row]:g} MVA for branch.{row + 1}"
        )
    elif policy.rating != "A" and np.isfinite(intact_mva[in_service]).any() and not (limit_mva > intact_mva).any():
        warnings.append(
            f"{source}: security.rating is {policy.rating!r}, but no branch has such a rating above its rating A, so "
            "rating A also applies after an outage; security.rating_scale raises it"
        )
    if not any(rows.any() for rows in select_outages(network, policy)):
        warnings.append(f"{source}: every element of security.outages is out of service")
    return warnings
