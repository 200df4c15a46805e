# plan-11: smaller wrong answers of `plan rollback`, `plan diff`, metrics and alerts

**Found by** a model tester of the plan and estimates. A rollback was refused after a station's removal, `diff` missed cut passes, a cut-off gateway raised alerts for healthy stations and none for itself, and `passvpn_problems` lacked `plan_ending`.

**Cause.** Ended contacts were checked for their names; only times and station were compared; the rule took the minimum over gateways; the metrics used a part of the status.

**Fix.** A rollback drops those contacts. A change of spacecraft or the loss of a direction is a cut. The rule takes the maximum, and `PassvpnGatewayUnhealthy` is new. Both endpoints share one function.

**Test.** `TestRollbackOmitsEndedContactsOfARemovedStation`, `TestLostLinkOrDirectionCutsAPass`, `test/alerts_test.yml`, `TestProblemsMetricHasPlanProblems`.

**Cost.** Operators install the rules again.
