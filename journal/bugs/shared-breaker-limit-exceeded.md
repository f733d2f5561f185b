# A closed CGMES breaker's limit was exceeded when a second machine returned behind it

**Found by** an independent test of the fixes for transmission models.

**Symptom.** A breaker of 210 MW fed a machine of 100 MW. A forecast raised that machine to 200 MW and returned a second one of
100 MW behind the breaker. The result had 300 MW through it, without a warning. A scaled load, a returning branch and a stopped
machine's share had the same effect.

**Cause.** The import checked the sum of the model's own ranges, but recorded the breaker's whole limit for the machine in service.

**Fix.** The model keeps a second limit for that generator or load, which is lower by the ranges of the elements that can return.
It applies only while one of them is in service, so other forecasts keep the whole limit.

**Cost.** The division is fixed, since the solver has no limit on a sum of injections. It reserves the range of every element that
can return, even if only one does, and does not credit a generator's output against a load.

**Test.** `test_returning_element_lowers_the_limit_of_a_generator_behind_its_breaker` and the two tests after it in
`tests/formats/powsybl/test_cgmes_terminal_limits.py`.
