# Predicting passes

Written after the fact. [Booking](booking.md) covers the choice among the predicted windows.

## Problem

Booking a day needs the visibility windows of 300 spacecraft over 24 sites, from published elements, in well under 2 s.

## The model

Published elements are fitted to SGP4, so another model, even a better one, would misread them. Only the near-Earth half is implemented, from
AIAA 2006-6753, in 200 lines (`4e28a10`). Periods of 225 minutes or more are refused by name. No library was measured against it.
On the paper's 158 near-Earth verification vectors, the largest position error is 0.007 mm (`TestVerificationVectors`).

## The search

One day of 20 generated spacecraft over 24 sites from 70° S to 77° N, with a 5° mask; three runs on one core. The first row was written only for this comparison.

| Method | Time | Windows |
|---|---|---|
| Propagate every second, shared by all sites | 1.27, 1.13, 1.14 s | 2,707 |
| Propagate every 60 s, and bisect each crossing on a cubic (chosen) | 24, 21, 22 ms | 2,702 |

The cubic is at most 3.3 m from SGP4, and no AOS or LOS differs by more than 1 s. The five missing windows fell between two samples. The longest
lasted 44 s, and booking's default minimum is 5 minutes. Finding those would take a search for each elevation maximum, which was not built.

Samples lie on whole minutes, wherever the request starts, so a pass has the same times in overlapping requests.

## Not checked

These figures compare the code with SGP4, and not with the sky: no prediction was compared with an observed pass. UTC stands for UT1, and there
is no refraction, polar motion or terrain mask. [Routes](scheduled-routing.md) do not rely on the prediction alone.
