"""`maskvote backtest`: the production scoring and queue over past recordings, without a cluster."""
