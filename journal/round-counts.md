# How many rounds and votes a large fleet needs

**Problem.** `scenarios/metro.toml` ran 70 labelled and 25 review rounds of 800 invitations. Its teacher had 93.8% after 11 rounds, and 94.0% after 70.

**Decision.** From 200,000 sensors on, a schedule has 60 rounds of 560. Review rounds are added to those, unless at most a fifth of the sensors have a label.
They then replace labelled rounds, down to 30. `python -m benchmarks.learning.schedules` measures any schedule.
