# A RAW converter exceeded `IMAX` at a low voltage

**Found by** an independent test of forecasts on RAW models.

**Symptom.** With `voltage_min_pu` lowered from 0.95 to 0.85, a converter was published at 95.0 MVA and 0.896 pu, where `IMAX` allows 89.6 MVA.

**Cause.** The import converted `IMAX` to a range of Q at the model's lowest voltage, and discarded it. Also, a schedule that exceeded `IMAX`
at that voltage only got a Q of 0, so it could exceed the limit without any forecast.

**Fix.** The model stores the limit. It [holds at the solved voltage](lowered-voltage-limit-false-verdict.md).

Each case at first also raised `voltage_min_pu` to what the schedule needs. A further independent test found that this bound took the price of a converter with a fixed Q,
and that N-1 screening kept it after the converter had stopped. The constraint replaces it; see `test_fixed_converter_price.py` and `test_stopped_converter_screening.py`.

**Other limits.** Only FACTS devices and static var compensators were also converted at a voltage limit.
Branch ratings and CGMES current limits are converted at the nominal voltage, which no forecast changes.

**Test.** `tests/formats/raw/test_converter_current.py`.
