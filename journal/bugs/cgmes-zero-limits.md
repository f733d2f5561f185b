# CGMES limits of 0 were misread

**Found by** an independent test of the importers.

**Symptom.** A line with a permanent limit of 0 was unrated. An `ExternalNetworkInjection` with all limits 0 lost its schedule of 80 MW. Neither gave a warning.

**Cause.** The importer dropped every limit that was not positive, although CIM allows "a positive value or zero". It took an equivalent's
limits literally, although they contradicted its schedule.

**Fix.** A flow limit of 0 applies like any other, so equipment that can exceed it is refused by name, and an open branch cannot return. A negative one [counts as 0](cgmes-negative-limit-on-open-line.md).
An equivalent whose two limits are 0 is fixed at its schedule, like one without limits, with a warning.

**Cost.** A model whose exporter writes 0 for "no limit" is refused until those limits are removed. The file does not show which meaning is intended.

**Refuted.** A voltage-source converter without a curve exceeded its `baseS`. CIM defines that as the "base apparent power of the converter pole", not as a limit,
and `maxValveCurrent` gives no MVA without the converter's design. The import now warns that its Q is unlimited.
A load behind a transformer's open breaker refuses the grid by name, as the documented island with load but no generator.

**Test.** `tests/formats/powsybl/test_cgmes_zero_limits.py`.

**A unit with several machines** was held at 0 MW by such a limit, as an independent test of the models found, because the limit became
one on their sum. It now applies to each machine, which is refused in service and otherwise cannot return.
The test is `tests/formats/powsybl/test_cgmes_zero_unit_limit.py`.
