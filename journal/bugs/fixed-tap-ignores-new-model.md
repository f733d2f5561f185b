# A fixed device ignored its setting in a new model

**Found by** an independent test of feeder models, and a review of the initial state.

**Symptom.** A new model moved a locked regulator to 1.05, but 1.0 was published without a warning. A setting that was no position
of a new model was dropped silently.

**Cause.** The initial state carried over every setting, and could not tell an optimized position from an outdated model's.

**Fix.** `devices.parquet` and the initial state record `model_setting`, and the element index has each device's imported setting.
A held, locked or slow device takes the new model's setting if that has changed; otherwise it keeps its position. Each discarded
setting gets a warning by name, unless the forecast states it.

A device that the last result reports as `held`, such as one of two parallel tap changers, counts as fixed too.

**Cost.** A result of an earlier release lacks the column, so [the coordinator reads its model](upgrade-ignores-new-fixed-tap.md).

**Test.** `test_fixed_device_takes_the_setting_of_a_new_model` and the two tests after it.
