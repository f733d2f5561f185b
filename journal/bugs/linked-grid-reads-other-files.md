# Behind a symbolic link, `..` read another directory

**Found by** an independent test of the clients.

**Symptom.** With `current -> releases/v2/grid`, the reference `../feeders/a.dss` was not found, or an older model beside the link was solved.

**Cause.** `..` was removed from the text of the path, as a bundle requires, since it has no links.

**Fix.** The grid directory is resolved first. After any other link, a `..` that leads to another existing file is refused, naming both.

**Cost.** A linked grid whose models lie beside the link, and not beside its target, no longer finds them.

**Test.** `tests/formats/test_linked_grid_directory.py`.
