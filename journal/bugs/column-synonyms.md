# A forecast's `status` column was ignored

**Found by** a design review: a generator with `status` 0 was dispatched.

**Cause.** An unknown column was refused only if its spelling resembled an absent one.

| Option | Outcome |
|---|---|
| Refuse every unknown column | Rejected. Ordinary tables have `id` and `notes` |
| Read `status` as `in_service` | Rejected. `outage` has the opposite sense, and `soc` or `kw` another unit |
| Refuse the names that MATPOWER, pandapower, PyPSA and OpenDSS users give to our columns, with qualifiers and units | Chosen: `formats/tables/synonyms.py` |

A synonym is refused even beside our own column, because its values may be in other rows. Stored tables keep their rules through table version 4.

**Tests.** `tests/formats/tables/test_synonyms.py`.
