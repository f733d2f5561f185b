# A gateway of 2ed56e9 confirms a study's withdrawal without effect (open)

**Found by** a reading of the upgrade steps of 09ab128, which state it. No run is recorded.

**Symptom.** During a rolling upgrade from 2ed56e9, a gateway that still runs that release confirms the withdrawal of a study, which can
then be published.

**Cause.** That release keeps pending studies in the grid's record. An upgraded leader moves them to the study queue, which the old gateway
does not know.

**No fix is possible.** The fault is in the code of 2ed56e9, which runs until its host is upgraded. Gateways of 09ab128 and later are not
affected. Withdraw no study until the last host of 2ed56e9 is upgraded.

**Test.** None: it would need an installation of that release.
