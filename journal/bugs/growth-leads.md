# Three faults of a growing cluster

**Found by** an independent test of the operator's tools: the first was seen, and the others read.

| Symptom | Fix |
|---|---|
| `set-replicas` gave new gateways the first machine's random port, and `take-over` gave one a port among the nodes' | They get the port of most gateways, unless their host uses it |
| `set-replicas` exited with 0 while a storage node that had not finished copying was down | It names the node, and fails |
| A command from a saved copy of a host's directory failed with "the supervisor has exited" | That is reported only while it waits for a node of that host, and the host does not answer |

**Tests.** `test_added_gateways_get_the_usual_port` and `test_growth_from_a_copy_of_a_host_directory_fails_while_a_storage_node_is_down`.
