# Hours and radio time at full size, before and after

## The questions for more machines

One run of 1,000,000 sensors fills a machine of 32 cores for about 20 minutes. Separate machines, one per run, must answer two questions:

1. How many hours and radio seconds do `metro.toml` and `full_size.toml` take on three new seeds, with 0.4.0 and with the new coordination, and at what accuracy?
2. Does the faster schedule keep its promises at that size in a storm, and in a second schedule?
