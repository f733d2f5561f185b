# An identity for each machine

## Problem

A host's former machine had the same etcd identity, address and certificate as its successor. It stopped only after
[a probe had reached the successor](../bugs/former-machine-keeps-running.md), so after a partition or a pause it voted beside it, and a
[restarted one confirmed old marks](../bugs/former-machine-confirms-old-marks.md). The probes opened nine TLS connections a second among three idle hosts.

The cause of every gap was that the former machine had to stop itself. The others must be able to exclude it without its help.

## Design

[etcd safety](../../docs/design/etcd-safety.md#two-machines-of-one-host) has the rule. A new machine registers once with enough hosts that every majority includes
one of them. That is as many as an empty replica needs to catch up, so a replacement needs no more hosts than it did. Callers discard a reply that
another shows to be retired, and etcd refuses a removed voter by itself.

| Question | Chosen | Rejected |
|---|---|---|
| What is a new machine? | A directory that is absent or copied, or network adapters that share no MAC address with the last start's | Each boot: every reboot would give up an intact log. `/etc/machine-id`: an image includes it. The DMI UUID: only root reads it |
| Where is the registry? | On the supervisors, as the highest generation of each host. A maximum needs no consensus | In etcd: storage reads and votes need it while etcd is down. In the configuration: each first start would make a revision, and invalidate the operator's edit |
| Who may keep running? | Any registered machine, until an answer retires it | [A lease](../bugs/former-machine-keeps-running.md), which caused three outages |
| How does a member without a log find its voter? | By a peer URL with the generation as user name, which etcd compares and otherwise ignores | A check of the registry before the start: a machine that is paused after it takes its successor's voter. A URL fragment: etcd appends paths to the URL as text |
| May a retired machine return? | Yes, as a new one, once the others reach it at the address | A permanent refusal: a false detection, or an image from before a replacement, would need the operator |
| When is the address checked? | Once, before a generation is chosen | Never: a stray copy would retire the working machine. By each host as it stores the generation: one host with an old route would let two machines retire each other for ever |

## Simulation

`tests/cluster/etcd/test_etcd_machine_simulation.py` models Raft with membership changes. A minority of the hosts gets further machines, none of
which ever stops by itself, and each message reaches a random one. With 3 and 5 hosts, 200 seeds of 400 steps lose no write. It finds a loss
without the new voter. It also finds one if a recovery starts a copied log, which is why such a log now only counts as an old copy.

If the copied log is needed, as the newest or to complete a majority, both choices can lose a write: starting it if the former machine runs, and
leaving it out if another disk is old. The recovery waits for `cluster resume`.The first version started a majority of copies by itself, reasoning that their former machines could form a quorum whatever the successors do.
That was wrong: such a quorum is harmless, as long as no second machine runs its voters. One former machine and the host that was not copied
were a second quorum beside the two copies. The exception is gone, so a copy of the whole cluster needs one `cluster resume`. The simulation,
with a step that replaces a majority at once, finds the loss with the exception, and none in 300 seeds without it.

## Copied logs that have run

The first version counted a log as a copy until its member's next rejoin, which may be months after a recovery started it. After one copy of
the whole cluster, a later recovery therefore saw a majority of copies, and started a single successor's log beside its running former machine,
which lost a write. Other recoveries waited for `cluster resume`, even with every host present.

| Option | Result |
|---|---|
| Record that the machine has inherited the voter, before the start | Chosen. It assumes nothing that the start does not |
| Replace each such voter once the cluster serves | It would exclude the former machines sooner, but empties one member after another just after an outage, each time with a vote missing |
| Start copies only if every log is one | A `chown` of two hosts beside the replacement of the third still looks like a copy of the cluster |

## Two lost vote files

A voter that caught up counted every answer, so two of five without their files caught up from each other, and a revision got two contents.
Refusing every voter that abstains would block all of them after a power loss, and refusing those without a file would block the first start.
Such a voter, or one with another machine's file, now counts only if all answer, as in the registration. An upgraded host that never voted
writes an empty vote at its first start, so that its missing file is not taken for a lost one.

## Rollback with memory

A machine that is reverted with its memory is identical to itself at the snapshot, so **no rule on that machine can keep it from voting** before it
receives something new. etcd can vote on its first message. There are two such inputs, and either retires the machine:

- The kernel's uevent for a new VM generation ID. It was tested with a constructed event, and not on a hypervisor.
- A peer's knowledge of a later supervisor start or exchange count. The first version counted every attempt, so a machine that was cut off after
  the rollback overtook its own lost count. It now counts only answered exchanges. A snapshot that is less than two exchanges old is not noticed.

Neither helps if the hypervisor has no generation ID, and the only peer that the machine reaches has been cut off since the snapshot. Both then have the
state that a pause would leave, after which they must serve. An image that runs twice with one MAC address is likewise
[a reboot](../bugs/reboot-beside-a-dead-host.md) to each peer, until one has heard from both.

## Cost

- A successor's etcd member starts empty, even from an intact disk image. So does a member whose machine has only new network adapters.
- A new machine's storage node waits for the registration. Beside a dead host of three it needs `cluster resume`, as etcd already did.
- Between the removal of the former voter and the addition, a cluster of three has two voters, as during a move.

## Tests

`test_former_machine.py` (network namespaces) and `test_machine_registry.py` (scripted) in `tests/cluster/supervisor/`.
