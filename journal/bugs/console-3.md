# console-3: `plan diff` omitted an `--after` command whose pass lost its downlink

Found by a model tester of the operator's tools.

**Symptom.** The only pass before the deadline became uplink-only. The dependent command expired, and the diff had not listed it.

**Cause.** The forecast ignored that a dependent stream starts only after its dependency's delivery is reported.

**Fix.** It forecasts that stream again from the first downlink after the dependency's arrival.

**Test.** `TestForecastWaitsForTheReportOfADependency`. On real processes, the diff now lists the command.

**Cost.** None.
