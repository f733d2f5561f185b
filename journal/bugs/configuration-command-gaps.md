# Smaller defects of the commands that change the configuration

**Found by** reading the code during an independent test of the fixes to the configuration. Each test failed before its fix.

| Symptom | Fix | Test in `tests/cluster/` |
|---|---|---|
| An `add-host` that was interrupted after the vote could not be repeated | It writes the directory of a listed host that has none and does not answer | `supervisor/test_interrupted_commands.py` |
| An accepted move whose target was lost blocked every later change | The target is required only before the first vote; the checks of the data remain | the same |
| The last running gateway or coordinator could move to a host that did not run | Refused | the same |
| The stored vote turned a setting of `inf` into null | Another JSON encoder | `config/test_config.py` |
| `apply` accepted a storage group on one host, and a renamed host | Refused | the same |
| A moved gateway lost `https = true` | Kept | the same |
| `status` failed in an outdated, read-only directory | It warns, and uses the configuration in memory | the same |
| A surviving gateway restored a token that `resume` had replaced | The new tokens' generation is at least the Unix time | `backup/test_backup_outages.py` |
