# A tap was published between two positions

**Found by** an independent test of feeder models.

**Symptom.** With `NumTaps=33` a tap moved by 3.5 steps, and a forecast could not state the model's own tap. By reading: a tap
between positions that the solver cannot represent failed `whole_position`.

**Cause.** Positions counted from `MinTap`, whereas the engine steps from the present tap. The release check required a whole
position of a device that had not moved.

**Fix.** The import narrows the range to whole steps from the imported tap, unless that is a rounded value of a range with a
position at 1. The release check accepts any device that stays at its present setting.

**Cost.** Such a range loses one position. A stored model whose range lacks the ratio 1 is
[refused](stored-model-keeps-old-import.md) until it is added again.

**Test.** `test_tap_moves_by_whole_steps_from_that_of_the_engine` and
`test_tap_that_the_solver_cannot_represent_stays_between_positions`.
