# With a stopped sensor clock, a step of the recorder's date hid a leak

## Found

An independent test of the sensors let the wall clock run only during wakes, and stepped the recorder's own date by 30 days in
either direction. Five leak nights raised neither a `leak` nor a `silent` alarm.

## Cause

`field/clip_order.py` starts an epoch once the new dates have lasted 18 hours, and measured that on the wall clock alone.

## Fix

Each clip's position also stores the latest sample of the cloud's clock, and 18 hours on that clock suffice too. The sample at the
first scan can be days old, which would make a short copying session look long, so the measurement starts at a later sample.

## Cost

One more integer per clip; a stored position without it reads as 0. With a stopped clock the epoch starts at the third night, and
only while a gateway supplies the time.

## Test

`test_a_step_of_the_recorders_date_hides_no_leak_from_a_stopped_clock` in `tests/field/test_stopped_clock_nights.py`.
