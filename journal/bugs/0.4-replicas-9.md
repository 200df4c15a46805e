# A second override elected no leader during a move

Found by a model tester.

- **Symptom.** Three of four voters ran, and the group had no leader after the override.
- **Cause.** A granted pre-vote repeats the candidate's term. The lineage check took that for the voter's own, and ignored the grant.
- **Fix.** The check skips granted pre-votes, which change no term.
- **Test.** `TestGrantedPreVoteNeedsNoLineageCheck`.
- **Cost.** None.
