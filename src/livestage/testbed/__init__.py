"""Local cluster, scenario runner, history checker and reports."""
