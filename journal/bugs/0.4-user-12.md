# user-12: `fleet grant add` accepted targets that can never match

Found by a model tester.

**How it showed.** `--targets 'sat-001, sat-002'` succeeded, and denied sat-002. One path with a comma was listed as two would be.

**Cause.** A pattern could have characters that no name has.

**Fix.** `grant.Normalize` rejects them, so logged grants replay unchanged. The listing quotes an item with a comma or a space.

**Test.** `TestGrantRejectsATargetThatNoNameCanMatch`.
