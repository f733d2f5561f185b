# Leads in storage and backup that needed no change

Independent tests of the cluster and of the operator's commands reported these. Each was examined by reading only.

| Lead | Finding |
|---|---|
| If the quarantine's list cannot be stored, each collection quarantines all garbage again | That keeps blobs and deletes none. Expired results are still freed, and the list may use the reserve, so it ends with the first collection that can write |
| A backup of a cluster without grids exits with 0, so an operator could delete the only real one | The documented rule also requires that the run lists every grid |
