# A large district on a slow backhaul was omitted from every round

**Found by** the design of the slow backhaul, which left it as a limit. A simulation with throttled lines showed that it repeats in each round.

**Symptom.** With 20 kbit/s lines and a period of 40 s, a district of 120 sensors among 14 of 5 was in none of three rounds. Its saved votes were all late,
so the model learned only from the small districts.

**Cause.** The leader waited for a report's estimated transfer time, but never beyond 40% of the period.

**Fix.** A pass now lasts at least one report's transfer time. The 40% still limits the second wait, for the standby of a silent primary.

**Cost.** Such rounds outlast their period: here they close 30 s after the deadline. A lying gateway can use the whole estimate. A district whose two lines
are much slower than the other gateways' needed [another fix](slow-district-always-omitted.md).

**Test.** `test_district_whose_report_needs_most_of_the_period_is_counted`.
