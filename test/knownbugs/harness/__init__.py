"""The set-up that the scripts of cases.tsv share."""
