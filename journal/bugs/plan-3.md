# plan-3: generated JSON sets the horizon of the whole fleet

**Found by** a model tester of the plan and estimates. Merging one spacecraft's booking hid `plan_ending` for the others, and got their uploads refused.

**Cause.** `plan generate --json` always stated its window's end as `horizon`. `plan show --json` stated a derived horizon, which became a stated one once its last contact was edited.

**Fix.** `generate` states none. `show` keeps `horizon` for existing programs and repeats a derived one as `derived_horizon`; the reader ignores a horizon that equals it. `diff`, `apply` and `rollback` show a change of the stated horizon.

**Test.** `TestDerivedHorizonIsNotStated`, `TestPlanChangeShowsItsHorizon`.

**Cost.** `plan generate --json` has no `horizon` member.
