# The web page's state, and the monitoring files

## Problem

The page of 234be93 showed one grid's cost, voltages and cases under another's name for as long as the gateway was slow, a
previous user's data after any text was entered as a token, and another grid or feeder for a link whose name did not match.
All three had one cause: a polling loop wrote into the document whatever arrived, and nothing tied a reply to the selection
that had asked for it. It was also 1,191-1,315 px tall on a 1920 x 1080 display, with 11-13 px text.

## Options

| Option | Outcome |
|---|---|
| Clear the panels in each event handler, and abort the loop's requests | Not built. Every cause of a change needs a handler, and three come from the server: a new result, a new model version, and a grid that was deleted and added again |
| Load everything, then render at once | Not built. One slow voltage profile would hold back the staleness and the cases |
| Render the page as a function of the selection and of queries keyed by token, URL and version | Chosen (501942f). A query that a render does not ask for is cancelled and forgotten, so no code clears anything. A panel renders again only if one of its replies changed |

The cost is that the result's panels read "Loading…" for a moment after each publication.

## Wrong guesses

- The first version marked the page out of date after 4 s without a reply, and passed a test in which a mock answered 503 at
  once. With two of three etcd members stopped, `/v1/health` takes 5.0 s, because the gateway waits that long for etcd. The
  cluster panel would have been dimmed exactly when it mattered. The timeout is 7 s (78dbd99), and the test stops real members.
- The alert for a full disk first tested `tdopf_storage_free_bytes <= 0`. A node refuses writes while one largest write is
  still free, so that would have missed the start of the refusals. It tests `tdopf_storage_days_until_full`.

## The result's age

It is measured against the `Date` header of the gateway's replies, since nobody checks a wall display's clock. That header is
the gateway host's own clock, not cluster time; health reports a host whose clock disagrees.

## What the checks of `deploy/` cover

`systemd-analyze verify` exits with 0 for a misspelled setting, so the test also requires empty findings. The unit has not been
run under systemd, and the dashboard has not been loaded into Grafana. Its queries and the shipped scrape configuration run on
Prometheus 2.42 against a cluster's HTTPS gateway.

## The panels at 12b0ed2e

| Panel | Shows |
|---|---|
| Latest result | Its age, why it is stale, its shed load, its [degraded](../../docs/reference/degraded-results.md) feeders and its warnings. It counts congested branches, held devices and insecure outages. An outage is insecure if it violates a limit, loses load or has no power flow |
| Binding limits | The feeders at a rating. Then the limits of the transmission network and of the selected feeder, congestion first, with their [shadow prices](../../docs/reference/prices.md); up to 10,000 of each |
| N-1 contingencies | With [`[security]`](../../docs/reference/security.md): its status, its costs and the binding outages. Also for a screened grid: the 1,000 worst violations, the outages without a power flow, and the islanding outages by lost load |
| Most loaded branches | The 50 transmission branches nearest their ratings, and the losses |
| Shedding | Each bus and feeder that [sheds load](../../docs/reference/shortages.md), and why. While there are any, this panel replaces the branches |
| Limits that could not be met | The limits that a degraded result or a newer infeasible forecast exceeds, starting with one row per feeder. While there are any, this panel replaces the branches |
| Cluster | Problems, nodes, standbys and warnings, as in `tdopf health` |
| Voltage profile | The selected feeder's nodes, with their limits. Point at a node for its name and voltage |
| Cases | The last 100 forecasts or studies, and why any failed. A published case reads *load shed* or *degraded*, or *replaced* once a correction is published |
| Convergence, latency | The iterations and outcome of the running or last solve; each forecast's latency against its deadline |

From 1600 x 850 pixels, every panel is on the screen and the text scales with it. On a phone the panels form one column.
