# `write-config` removed `downlink_limit_bytes`

**Found by** a model tester of the operator's tools.

**Symptom.** A spacecraft's limit returned to 16 GiB.

**Cause.** The registry's value, which nothing sets, replaced the file's.

**Fix.** The file's value stays while the registry's is 0.

**Test.** `TestRewrittenConfigurationKeepsTheOperatorsSettings`.

**Cost.** None.
