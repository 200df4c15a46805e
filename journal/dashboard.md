# Serving and drawing the dashboard

## Loopback as well as the gateways

A gateway's certificate comes from the cluster's own CA, so its URL opens with a browser warning, and the page dies with that gateway, when it is needed most.
`passvpn dashboard` therefore serves the same files on loopback and reads the API through the failover client. The browser gets a random read-only token instead of the account's.

## 3,000 spacecraft

`BenchmarkOverview` scrolls the timeline of 3,000 spacecraft and 240 stations for 10 s while the page polls. Chromium had no GPU, and the machine had a load of about 200 on 32 cores,
so only large differences mean anything. Each row adds to the one above, and is one run unless it gives a range.

| Change | Frames/s | 99th percentile frame |
|---|---|---|
| Canvas map, DOM timeline with `content-visibility: auto` on each row | 12 | 250 ms |
| `contain: content` and `will-change` on scrolling areas | 17 | 250 ms |
| No `content-visibility` | 46 | 167 ms |
| No clipping of table cells | 47 | 117 ms |
| No clipping of pass bars (reverted) | 45 | 150 ms |
| One line for the current time, 40 queue rows, map drawn once a second | 44 to 49 | 100 to 133 ms |

The wrong guess was `content-visibility`: it was there to skip rows out of view, and was the largest cost.
