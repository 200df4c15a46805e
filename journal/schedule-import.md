# Importing schedules

Written after the fact. Only the chosen designs were built (`83d4bdb`, `9595781`); the alternatives are reasoning.

## Problem

Operators already have schedules from ION, HDTN, STK, GMAT, AWS Ground Station or the CCSDS scenarios. Each lacks something that a contact needs:
rates, absolute times, names, or which node is the station. A wrong guess gives a valid plan that misses its passes.

## Choices

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Where to parse | In the command line; the API takes only contacts | On gateways, six more parsers would read uploads beside live passes, and converting would need a cluster |
| Which format | `--from` names it | Detection: three formats are CSV, three are JSON, and rates come in bytes/s, bit/s and Mbit/s |
| Missing rates | A default, with a notice that lists the lines | An error would refuse every STK, GMAT and AWS file |
| Relative times | `apply` and `diff` require `--epoch` | With "now", applying one file twice would shift every contact |
| Records that are not passes | Skipped and counted by cause | An error would refuse the ION and CCSDS files below |

All formats end in the same validation as the API, and errors name the line of the file.

## Measurements

Public files from other projects. Some have no licence, so none is in the repository; `TestImportSamples` reads them from `PASSVPN_SAMPLES`.

| File | Contacts | Notices |
|---|---|---|
| ION's test of probabilistic routing | 2 | 9 commands skipped; 4 with a confidence below 1 |
| HDTN's plan with unlimited rates | 2 | 4 default rates |
| CCSDS low Earth orbit scenario | 172 | 10 permanent links skipped |
| A month's STK access report | 451 | 451 default rates |
| A GMAT ContactLocator report | 9 | 9 default rates |

All five needed an assumption or a skipped record. The AWS reader has no such sample, and is tested only on hand-written input.

## What failed

- A number with a grouping space and three decimals, such as `1 271,538`, was read a thousand times too large, because one pattern accepted mixed
  group separators (`121762e`).
- The search for spreadsheet errors such as `#REF!`, which would pass as comments, took 0.5 s for 20 MB. It now runs only if the file has a `#` (`4580690`).
