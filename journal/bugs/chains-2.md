# chains-2: a small command with `--after` was refused with `contact_volume`

Status: fixed.

Found by a model tester of dependencies. It is the refusal of an open, where [chains-1](chains-1.md) is that of credit. That entry has the cause, the fix and the test of both.
