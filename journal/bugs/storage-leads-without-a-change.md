# Leads in storage and backup that needed no change

Independent tests of the cluster and of the operator's commands reported these. Each was examined by reading only.

| Lead | Finding |
|---|---|
| If the quarantine's list cannot be stored, each collection quarantines all garbage again | That keeps blobs and deletes none. Expired results are still freed, and the list may use the reserve, so it ends with the first collection that can write |
| A backup of a cluster without grids exits with 0, so an operator could delete the only real one | The documented rule also requires that the run lists every grid |
| Repeating an accepted study of a batch after the batch's deadline gives 409, not its case | Such a batch accepts no upload, as documented and tested. The 409 names the deadline, and the study stays readable |
| One machine confirms no time after its resumption, so a submission can miss its deadline at once, and an ended overlap admits its token | Both call `confirm_time`, which [now waits](forecast-published-after-a-suspension.md) after a jump of the wall clock on one machine too |
