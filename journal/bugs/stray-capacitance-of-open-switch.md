# A conductor beside an open switch had a wrong voltage

**Found by** an audit on unseen public feeders.

**Symptom.** A conductor that only capacitance holds was published 8e-4 pu from the engine's voltage. With a load on it, the model
was refused, as Cemig SLN04 was.

**Cause.** The import dropped every open element, and with it the stray capacitance of its closed end.

**Fix.** A fully open element stays connected at the buses where it touches such a node. An earlier attempt left 2e-6 pu, because
it grounded the switch's conductors that nothing else touches; they are now eliminated by Kron reduction. The circuits of the
fixtures and public feeders are unchanged. SLN04 itself was not available for a rerun.

**Cost.** One more element for each such switch. [Partly open switches](partly-open-switch.md) needed a second fix.

**Test.** `test_unsupplied_conductor_beside_an_open_switch_has_the_voltage_of_the_engine`.
