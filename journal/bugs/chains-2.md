# chains-2: a small command with `--after` was refused with `contact_volume`

Status: fixed.

Found by a model tester of dependencies.

**Symptom.** An open was refused, where [chains-1](chains-1.md) is the refusal of credit.

**Cause, fix, test and cost.** Those of chains-1.
