"""Takes, keeps and deletes automatic snapshots, and trims the log behind them."""
