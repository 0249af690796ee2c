# Closures labelled nights that nobody had seen, and missed some that they had

**Found by** an independent test of daily dispatch.

**Symptom.** A loud night that was reported just after the closure kept `no_leak`. One loud night weeks after the alarm made a correction erase all
`leak` labels. An alarm that began as `uncertain` lost its first nights. A repair of an ended alarm was confirmed before any later night.

**Cause.** `no_leak` covered the time up to the closure, not reported nights. The search for a gap ran past the alarm's end and the repair. The start
was that of the last state. Any end of the alarm counted as a confirmation.

**Fix.** Inferred labels cover only reported quiet nights. Gaps count only among the alarm's loud nights before the repair. Labels start at the first
event, and two later nights give the verdict ([design](../closure-rules.md)).

**Cost.** Fewer `no_leak` labels: none for a night that is reported after the closure, except the two that confirm the repair.

**Test.** `tests/dispatch/test_closure_rules.py`.
