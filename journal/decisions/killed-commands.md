# Killing each command after each step

**Problem.** Three bugs were windows of one fsync in `take-over` and `renew-certificates`, which tests had to hit by polling files.

**Decision.** `tests/support/killed_commands.py` runs the real command with hooks on its durable file changes, etcd transactions and changing calls. Each run kills itself after the first step that no earlier run
has reached, and the test checks the cluster in between. Starting each run from a fresh cluster would also cover each step as the first interruption, but takes ten times as long. Only the first three steps of a kind count.

A command whose last step has taken effect can refuse its repetition: `restore` says that the grids exist, and `remove-host` that the host does not. Accepting those would hide a mistyped name.
