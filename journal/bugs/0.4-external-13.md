# external-13: A CI job on a branch with a non-ASCII name could not sign in

Found by a model tester.

**How it showed.** The subject was refused.

**Cause.** The rule for a person's identity also applied to a job, whose subject is only a label.

**Fix.** A job's subject is escaped, and cut to 255 bytes.

**Test.** `TestCISubjectMayHaveAnyPrintableText`.
