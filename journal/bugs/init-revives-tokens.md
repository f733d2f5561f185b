# Hosts that were rebuilt from the directories of `cluster init` revived the initial tokens

**Symptom.** Automation keeps the output of `cluster init`, and provisions every host from it again. The tokens in it got 200, although they had been revoked.

**Cause.** Every disk is as it was before the first start, so no host can know of the revocation. This was [recorded as having no fix](resumed-log-revives-token.md) that keeps first starts working.

**Fix.** Those directories hold no token. A gateway that finds none in its file or in etcd stores random ones, and the first write wins. `cluster status` prints them, as it did before, so the
setup has no new step. Each gateway, and `status` in its own directory, then fills in `tokens.json`, so that saved secrets still serve `resume --keep-tokens`.

| Option | Why not |
|---|---|
| A bootstrap command | One more step for every first start |
| The first `status` installs the tokens of the administrator's directory, once | That directory is part of the same output, and is restored with it |
| Omit the file | Every reader of it needs a second path, and the operator's edit needs all three fields |

**Earlier directories.** Those that `init` wrote before directory version 5 hold tokens. They were first left alone, because an operator may have put tokens there on purpose. That was the wrong side to err on: a supervisor now
empties the tokens of such a directory if it has never run. The cost is that a cluster that an earlier release initialized, and only this one starts, gets new tokens.

**Limits.** A directory of 09ab128 or earlier is recognized only on a replica's host. `cluster up` still writes its tokens at once, because it makes no copy.

**Tests.** The last two of `tests/service/test_tokens_after_loss.py`, and `tests/cluster/supervisor/test_status_tokens.py`.
