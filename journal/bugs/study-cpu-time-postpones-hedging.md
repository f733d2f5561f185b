# A study's long step postponed the hedging of a forecast

**Found by** reading, in an independent test of the coordinators, and reproduced on one worker.

**Cause.** A late worker's CPU time extends its timeout, and it reported that of its whole process, including the study's step that the forecast was waiting for.

**Fix.** The report omits the CPU time of less urgent work. **Test.** `test_forecast_reports_no_cpu_time_of_a_study`.
