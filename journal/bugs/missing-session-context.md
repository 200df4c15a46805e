# `version` into a pipe and `up --plan` panicked

**Found by** a failure of `TestModuleInstallsFromAGitURL`, and a search for the same mistake. A regression of de65fe7e.

**Symptom.** `passvpn version | cat` and `passvpn up --plan FILE` ended with a nil pointer dereference.

**Cause.** A write to a pipe and the open of an input file wait on `session.ctx`, which these two commands did not set.

**Fix.** Both set it, as every other command does.

**Test.** `TestVersionWritesToAPipe`, `TestUpReportsAMissingPlanFile` (cli).

**Cost.** None.
