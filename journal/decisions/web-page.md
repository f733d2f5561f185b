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
