# Two configurations shared a revision

**Found by** an independent test of the operator's commands.

**Symptom.** `cluster apply` reached no host, and raised the administrator's revision anyway. `add-storage-group` on a host
made another configuration of that revision. The administrator's next command removed the group from every host.

**Cause.** Nothing made the revisions one sequence: a command wrote its own file first, and hosts compared only numbers.

**Fix.** The successor of each revision is chosen by single-decree Paxos among the supervisors of the etcd hosts
(`config_vote.py`), and only a chosen one is distributed. A supervisor completes a proposal that an interrupted command left.

| Alternative | Why not |
|---|---|
| A transaction in etcd | Replacing a host must work while etcd has no quorum |
| Each host compares the predecessor's digest | Two commands can each win some hosts, which then run different nodes |
| A majority of all hosts | Hosts that were added but not yet started, or lost worker hosts, would block the repair |

A supervisor of directory version 3 cannot vote, and counts as agreeing. So concurrent commands are safe only after the
upgrade.

**Cost.** A change needs a majority of the etcd hosts, also before their first start. `--accept-data-loss` keeps `add-host` and
`move-node` usable after the loss of a majority.

**Tests.** `tests/cluster/supervisor/test_config_changes.py`.

**Upgrade.** Three hosts were upgraded from 09ab128 one at a time under load, with commands of both releases in between
(`scale`, `add-host`, `add-storage-group`, `move-node`, `backup`). All 65 forecasts were published, the hosts agreed on every
revision, and a refused edit in one host's `cluster.toml` was not adopted at its upgrade.
