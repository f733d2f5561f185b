# Smaller errors of the cluster commands

**Found by** reading the code during an independent test of the operator's commands. The tests are in
`tests/cluster/supervisor/`, `config/` and `backup/`.

| Symptom | Cause and fix | Test |
|---|---|---|
| From an outdated directory, `stop-node` of a moved node stopped nothing, and `status` showed the old layout | They now fetch the configuration, and a supervisor refuses a node of another host | `test_outdated_directory_reports_and_stops_a_moved_node` |
| A node stayed stopped after a move back, as did a new worker of the same name | The supervisor kept the name; it now drops it with the node | The same |
| `up` and `scale` waited 900 s for a stopped node | They no longer wait for it | `test_starting_a_running_cluster_does_not_wait_for_a_stopped_node` |
| `up --port` with a port in use left the cluster down; `--replicas` was ignored on an existing directory | Both are refused before anything stops | `test_refused_option_leaves_a_running_cluster_alone` |
| A lost host could not be removed if every other host had a gateway | Its gateway's port was taken there; it now gets the next one | `test_gateway_moves_to_a_host_that_has_one` |
| An added host accepted a replaced token | It got the administrator's `tokens.json`; it now gets the running hosts' | `test_added_host_gets_the_tokens_of_the_running_hosts` |
| `up` waited 900 s for an etcd that needed `resume`, and then stopped the supervisor that `resume` needs | It now names that command, and leaves the supervisor running | `test_cluster_without_etcd_logs_names_the_command_that_resumes_it` |
| After a scheduled backup of a rebuilt, empty cluster, `restore` restored nothing, exited with 0, and forgot the revocations | It now names the last snapshot with a grid, and each snapshot inherits its predecessor's revocations | `test_backup_of_a_rebuilt_cluster_hides_neither_grids_nor_revocations` |
| A restored archive kept its reference to a page without an intact copy, which fails every read in that key range | The index is written without that page | `test_lost_archive_page_costs_only_its_own_cases` |
