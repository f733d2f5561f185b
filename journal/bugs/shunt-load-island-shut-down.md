# An island with a shunt load that it could serve was shut down

**Found by** an independent review of the fixes for transmission models.

**Symptom.** A 40 MW shunt beside a generator with a minimum of 46 MW was dropped, although it balances at 1.07 pu. No
warning named the 40 MW, nor the consumption of a fixed injection that was shut down.

**Cause.** The shunt's consumption was taken at 1 pu.

**Fix.** It is a range over the bus's voltage limits. Where an island cannot balance and is shut down, the warnings give
the MW of its shunts and of each generator row that must consume.

**Test.** `test_shunt_load_absorbs_a_minimum_output_at_a_higher_voltage` and the two tests after it in
`tests/local/test_islands.py`.
