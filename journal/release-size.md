# A release is chosen for its coded size

The release was 0.8 to 1.0 of a sensor's 1.5 radio seconds. The distillation now leans toward version 0 in every fleet, at a lower learning rate.
