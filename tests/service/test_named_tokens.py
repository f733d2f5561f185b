"""What a named token permits, and the record of who did what."""

import re
import uuid

import pytest

from tdopf.api.errors import AccessDeniedError, ConflictError, InvalidRequestError, NotFoundError
from tdopf.api.tokens import NewToken, TokenGrant
from tdopf.client import Client
from tdopf.service.application import ROUTES
from testbed.service import (
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    run_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)

PRIVATE_ROUTES = [route for route in ROUTES if route.access]
# Adding a name to one of these sets is a decision about what a limited token may learn.
FEEDER_HANDLERS = {"get_feeder_setpoints", "get_voltage_profile", "export_opendss", "wait_for_feeder_setpoints"}
CONTRIBUTION_HANDLERS = {"contribute_rows", "withdraw_contribution", "list_contributions", "cancel_request"}
CONTRIBUTION_HANDLERS |= {"get_contribution_etag"}
FEEDER_HANDLERS |= CONTRIBUTION_HANDLERS
GRIDLESS_HANDLERS = {"list_grids", "cancel_request"}
STUDY_HANDLERS = {"submit_study", "replay_case", "replay_with_table", "create_batch", "submit_batch_study"}
STUDY_HANDLERS |= {"cancel_batch", "get_grid_etag", "cancel_request"}


def create_name():
    return f"token-{uuid.uuid4().hex[:8]}"


@pytest.fixture(scope="module")
def grids(client, tmp_path_factory):
    """The names of two grids with a result each."""
    for name in ("own", "foreign"):
        client.add_grid(write_grid(tmp_path_factory.mktemp(name), name))
        publish_forecast(client, name, 0)
    return "own", "foreign"


def list_permitted_handlers(cluster, token, grid, feeder):
    """Send a request to every route. Its other parameters are invalid, so that no write has an effect."""
    permitted = set()
    with open_http(cluster, token) as http:
        for route in PRIVATE_ROUTES:
            path = re.sub(r"{\w+}", "unknown", route.path.replace("{grid}", grid).replace("{feeder}", feeder))
            response = http.request(route.method, path, content=b"?", headers={"If-Match": '"outdated"'})
            assert response.status_code < 500 and response.status_code != 401
            if response.status_code != 403:
                permitted.add(route.handler.__name__)
    return permitted


def select_handlers(is_selected):
    return {route.handler.__name__ for route in PRIVATE_ROUTES if is_selected(route)}


def test_feeder_token_reaches_only_its_own_feeder(cluster, client, grids):
    token = client.create_token(create_name(), ["read", "contribute"], grids=["own"], feeders=["Radial"])
    assert list_permitted_handlers(cluster, token, "own", "RADIAL") == FEEDER_HANDLERS
    without_feeder = FEEDER_HANDLERS - select_handlers(lambda route: "{feeder}" in route.path)
    for feeder in ("regulators", "absent"):
        assert list_permitted_handlers(cluster, token, "own", feeder) == without_feeder
    for grid in ("foreign", "absent"):
        assert list_permitted_handlers(cluster, token, grid, "radial") == {"cancel_request"}


def test_grid_token_reaches_only_its_own_grid(cluster, client, grids):
    token = client.create_token(create_name(), ["admin"], grids=["own"])
    own_handlers = select_handlers(lambda route: "{grid}" in route.path) | GRIDLESS_HANDLERS
    assert list_permitted_handlers(cluster, token, "own", "radial") == own_handlers
    for grid in ("foreign", "absent"):
        assert list_permitted_handlers(cluster, token, grid, "radial") == GRIDLESS_HANDLERS
    with Client(cluster.urls, token) as limited:
        assert [grid.name for grid in limited.list_grids()] == ["own"]


@pytest.mark.parametrize("action", ["read", "contribute", "study", "submit", "admin"])
def test_action_permits_its_own_routes(cluster, client, grids, action):
    reads = select_handlers(lambda route: route.access.name == "READ")
    expected = {
        "read": reads,
        "contribute": CONTRIBUTION_HANDLERS,
        "study": reads | STUDY_HANDLERS,
        "submit": select_handlers(lambda route: route.access.name != "ADMIN"),
        "admin": select_handlers(lambda route: True),
    }
    token = client.create_token(create_name(), [action])
    assert list_permitted_handlers(cluster, token, "own", "radial") == expected[action]


def test_feeder_token_learns_neither_the_reason_of_a_failure_nor_a_study(cluster, client, grid):
    publish_forecast(client, grid, 0)
    study = wait_for_result(client, client.submit_study(grid, encode_forecast())).case
    assert "radial" in run_forecast(client, grid, 1, INFEASIBLE_FORECAST).reason
    assert "radial" in client.get_feeder_setpoints(grid, "regulators").stale_reason
    token = client.create_token(create_name(), ["read"], grids=[grid], feeders=["regulators"])
    with open_http(cluster, token) as http:
        for suffix in ("", "/voltages", "/opendss"):
            for case_name, status in (("latest", 200), (format_interval(1), 404), (study.case_id, 403)):
                response = http.get(f"/v1/grids/{grid}/results/{case_name}/feeders/regulators{suffix}")
                assert response.status_code == status
                assert "radial" not in f"{response.text} {dict(response.headers)}"
    output = run_tdopf("feeder", grid, "regulators", "--token", token, cluster=cluster)
    assert f"yes: the newer forecast for {format_interval(1)} failed\n" in output


def test_revocation_ends_one_token_for_ever_and_frees_its_name(cluster, client, grids):
    name, other_name = create_name(), create_name()
    token, other = client.create_tokens(TokenGrant(each, ("read",)) for each in (name, other_name)).values()
    client.create_tokens([NewToken(name, ("read",), token=token)])  # A repetition.
    with pytest.raises(ConflictError, match="already named"):
        client.create_token(name, ["read"])
    with pytest.raises(NotFoundError, match="misspelt"):
        client.revoke_tokens(other_name, "misspelt")
    with open_http(cluster) as http:
        outdated = {"If-Match": http.get("/v1/named-tokens/etag").headers["ETag"]}
        client.revoke_tokens(name)
        assert name not in [each.name for each in client.list_tokens()]
        with pytest.raises(ConflictError, match="revoked"):
            client.create_tokens([NewToken(name, ("read",), token=token)])  # A delayed creation.
        with pytest.raises(ConflictError, match="named token"):
            client.rotate_token("read", token)
        successor = client.create_token(name, ["read"])
        for headers, status in (({}, 428), (outdated, 412)):  # A delayed revocation.
            response = http.post("/v1/named-tokens/revocations", json={"names": [name]}, headers=headers)
            assert response.status_code == status
    for index in range(len(cluster.urls)):
        for each, status in ((token, 401), (other, 200), (successor, 200), (cluster.tokens.read, 200)):
            with open_http(cluster, each, index) as http:
                assert http.get("/v1/grids").status_code == status


@pytest.mark.parametrize(
    ("grant", "message"),
    [
        (TokenGrant("Admin", ("read",)), "own three tokens"),
        (TokenGrant("a b", ("read",)), "name"),
        (TokenGrant("a", ("write",)), "'write'"),
        (TokenGrant("a", ()), "actions"),
        (TokenGrant("a", ("read",), (), ("radial",)), "needs a grid"),
        (TokenGrant("a", ("read",), ("absent",), ("radial",)), "no grid is named 'absent'"),
        (TokenGrant("a", ("read",), ("own",), ("radail",)), "no feeder 'radail'"),
        (TokenGrant("a", ("study",), ("own",), ("radial",)), "not study"),
        (TokenGrant("valid", ("admin",)), "same name"),
    ],
)
def test_invalid_grant_creates_no_token(client, grids, grant, message):
    with pytest.raises(InvalidRequestError, match=message):
        client.create_tokens([TokenGrant("valid", ("read",)), grant])
    assert "valid" not in [each.name for each in client.list_tokens()]


def test_token_of_the_cluster_cannot_become_a_named_one(cluster, client):
    with pytest.raises(ConflictError, match="token of the cluster"):
        client.create_tokens([NewToken(create_name(), ("admin",), token=cluster.tokens.read)])


def test_named_token_cancels_only_its_own_requests(cluster, client, grid):
    token, headers = client.create_token(create_name(), ["submit"]), {"Tdopf-Request-Id": uuid.uuid4().hex}
    path = f"/v1/grids/{grid}/forecasts/{format_interval(0)}"
    with open_http(cluster, token) as named, open_http(cluster) as admin:
        assert named.delete(f"/v1/requests/{headers['Tdopf-Request-Id']}").status_code == 204
        assert named.put(path, content=encode_forecast(), headers=headers).status_code == 409
        assert admin.put(path, content=encode_forecast(), headers=headers).status_code == 202


def test_every_case_and_change_names_its_token(cluster, client, tmp_path):
    name, grid = create_name(), create_name()
    with Client(cluster.urls, client.create_token(name, ["admin"]), timeout=60) as named:
        named.add_grid(write_grid(tmp_path, grid))
        named.update_policy(grid, interval_seconds=600)
        case = publish_forecast(named, grid, 0).case
        named.submit_study(grid, encode_forecast())
        named.replay_case(grid, case.case_id)
        named.replay_case(grid, case.case_id, forecast=encode_forecast(0.9))
        named.wait_for_batch(named.submit_batch(grid, [encode_forecast()]))
        cases = [*client.list_cases(grid), *client.list_cases(grid, studies=True)]
        assert [each.submitted_by for each in cases] == [name] * 5
        assert run_forecast(client, grid, 1, INFEASIBLE_FORECAST).submitted_by == "admin"
        named.withdraw_case(grid, format_interval(1))
        with pytest.raises(NotFoundError):
            named.withdraw_case(grid, format_interval(2))
        named.delete_grid(grid)
        named.revoke_tokens(name)
        with pytest.raises(AccessDeniedError):
            named.list_grids()
    changes = client.list_changes(limit=2)
    changes += client.list_changes(before=changes[-1].change_id, limit=4)
    assert [(each.made_by, each.action, each.grid, each.details) for each in reversed(changes)] == [
        ("admin", "create_tokens", None, name),
        (name, "add_grid", grid, ""),
        (name, "update_policy", grid, '{"interval_seconds":600.0}'),
        (name, "withdraw_case", grid, format_interval(1)),
        (name, "delete_grid", grid, ""),
        (name, "revoke_tokens", None, name),
    ]


def test_commands_manage_thousands_of_tokens(cluster, client, grids, tmp_path):
    names = [f"operator-{index:04}" for index in range(2400)]
    rows = [f"{name};read contribute;own;radial" for name in names] + [f"{names[0]};read contribute;own;regulators"]
    (table := tmp_path / "tokens.csv").write_text("\n".join(["Name;Allow;Grid;Feeder", *rows]))
    tokens = dict(line.split(",") for line in run_tdopf("token", "create", "--from", table, cluster=cluster).split())
    assert list(tokens) == ["name", *names]
    single = run_tdopf("token", "create", "single", "--allow", "read,study", "--grid", "own", cluster=cluster).strip()
    listing = run_tdopf("token", "list", cluster=cluster)
    assert re.search(r"operator-0000 +read,contribute +own +radial,regulators +\S+ +admin", listing)
    assert re.search(r"single +read,study +own +all", listing)
    run_tdopf("token", "revoke", *names[1:], cluster=cluster)
    assert "revoke_tokens" in run_tdopf("changes", cluster=cluster)
    for token, status in ((tokens[names[0]], 200), (tokens[names[1]], 401), (single, 200)):
        with open_http(cluster, token) as http:
            assert http.get("/v1/grids/own/results/latest/feeders/regulators").status_code == status


def test_table_of_tokens_with_an_unknown_column_is_refused(cluster, tmp_path):
    (table := tmp_path / "tokens.csv").write_text("name,allow,grid,circuit\na,read,own,radial\n")
    assert "circuit" in run_tdopf("token", "create", "--from", table, cluster=cluster, expected_status=2)
