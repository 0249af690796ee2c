"""From a trained version to the mask that sensors detect with.

The threshold starts as a logistic fit on the trusted clips. Voters send their statistic in a schedule's last
5 rounds and every 20th. The cloud takes the median of the voters' statistics, in which no district weighs
more than the third largest. The release's threshold moves by 0.6 times that median plus 0.55 logits, or plus
0.1 with at most 60 trusted clips. It falls at most to 5% false positives on those clips, and rises by at most
0.35 and 5 / √(their count). A round that attackers could dominate is ignored.

The gate compares the release's cross-entropy on the held-out clips with that of the deployed release and
version 0. A rise of 0.05, about 2 points, is allowed. For version 0 that allowance is 0.16 less any rise on
its training clips, and at least 0. The sampling error is that of a paired t-test at 1%. Without held-out
clips, the reference is a second version 0 that lacks the secret clips.
"""
