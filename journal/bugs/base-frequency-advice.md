# A 50 Hz model was told to set 60 Hz

**Found by** an independent test of the importer, on 7f6e97a7.

**Symptom.** A model with `Set DefaultBaseFrequency=50` at its end was refused with the advice to set 60 Hz.

**Cause.** The advice was always the source's frequency, which here is the default.

**Fix.** It is the last base frequency that the model sets, or else whichever of the two frequencies is not the default, unless that is a harmonic.

**Rejected.** Moving the option to the start would import the model, as a second compilation in one engine does. But an export runs after the
model's own files, which give zero voltages in a fresh engine.

**Test.** `tests/formats/opendss/test_base_frequency.py`.
