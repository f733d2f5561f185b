# An incomplete SSH entry lost its stated values

**Found by** a test of the [limits of generating units](unit-limit-applies-to-each-machine.md), whose machines were read at 0 MW.

**Symptom.** A load with `p` but no `q` was read as 0 MW. A shunt or tap changer without `controlEnabled` was read at its normal
position instead of the stated one. Nothing warned.

**Cause.** pypowsybl skips an object's whole SSH entry if one mandatory property is missing. The import checked only for `p`.

**Fix.** The import refuses such an entry and names the missing property, unless skipping it changes nothing: the equipment is
disconnected or dispatched, or the stated value is 0. Tap steps and sections are [read from the archive](../decisions/cgmes-electrical-values.md) instead.

**Cost.** Such a file must be completed. None of 26 public conformity and ReliCapGrid models is refused for it.

**Test.** `tests/formats/powsybl/test_cgmes_steady_state.py`.
