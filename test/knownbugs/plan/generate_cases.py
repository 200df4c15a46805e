"""Offline cases of `plan generate --previous` (O30, O31, O32). Usage: [CASE ...] [--control]. The default is all cases."""
import sys

from orbitfiles import *

IS_CONTROL = "--control" in sys.argv
EPOCH = datetime.datetime(2027, 1, 9, tzinfo=datetime.timezone.utc)
HEADER = "station,spacecraft,start,end,uplink_bps,downlink_bps,id\n"


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


def generate_plan(directory, fleet, start, duration_s, *options):
    spacecraft_count, site_count, antenna_count = fleet
    elements = "".join(format_tle(f"sat-{index + 1:03d}", 90001 + index, EPOCH, index * 37 % 360, index * 101 % 360) for index in range(spacecraft_count))
    result = run_plan("generate", "--tle", write_file(directory, "fleet.tle", elements), "--stations", write_file(directory, "sites.csv", format_sites(site_count, antenna_count)),
                      "--start", format_time(start), "--duration", f"{duration_s:.0f}s", *options)
    if result.returncode:
        raise RuntimeError(result.stderr)
    return result


def check_unchanged_inputs(directory):
    """The first day of a two-day plan is generated again from the same files. The control covers both days."""
    fleet = (300, 24, 2)
    first = generate_plan(directory, fleet, EPOCH.timestamp(), 2 * 86400).stdout
    second = generate_plan(directory, fleet, EPOCH.timestamp(), (2 if IS_CONTROL else 1) * 86400, "--previous", write_file(directory, "previous.csv", first))
    lost = sorted(set(first.splitlines()) - set(second.stdout.splitlines()))
    return bool(lost), f"bookings dropped or changed with unchanged orbits and sites: {lost}"


def check_daily_maximum(directory):
    """The window ends inside a previous contact. In the control it ends just after that contact."""
    fleet, options = (1, 24, 1), ["--min-passes", 14]
    first = generate_plan(directory, fleet, EPOCH.timestamp(), 3 * 86400, *options).stdout
    counts = []
    for contact in parse_plan(first)[15:27]:
        start = contact["end"] + (1 if IS_CONTROL else -60) - 86400
        second = generate_plan(directory, fleet, start, 86400, "--previous", write_file(directory, "previous.csv", first), *options)
        counts.append(sum(start <= row["start"] < start + 86400 for row in parse_plan(second.stdout)))
    return max(counts) > 14, f"passes in the 24 hours from --start, expected at most 14: {counts}"


def check_foreign_station(directory):
    """16 contacts in a day are at a station that the site file lacks, and must be copied unchanged. The control has 14."""
    rows = [f"partner,sat-001,{format_time(EPOCH.timestamp() + 600 + index * 5400)},{format_time(EPOCH.timestamp() + 1000 + index * 5400)},64000,8000000,booking-{index}\n"
            for index in range(14 if IS_CONTROL else 16)]
    result = generate_plan(directory, (1, 1, 1), EPOCH.timestamp(), 86400, "--previous", write_file(directory, "previous.csv", HEADER + "".join(rows)))
    return result.stdout.count("partner,") != len(rows), f"{result.stdout.count('partner,')} of {len(rows)} contacts were copied"


def check_gap_at_end(directory):
    """The output has a gap of 4 hours from a pass in the window to a copied contact after it. In the control the window covers the gap."""
    rows = [f"partner,sat-001,{format_time(EPOCH.timestamp() + start)},{format_time(EPOCH.timestamp() + start + 400)},64000,8000000,booking-{start}\n" for start in (600, 15400)]
    write_file(directory, "one.tle", format_tle("sat-001", 90001, EPOCH, inclination_degrees=10))
    result = run_plan("generate", "--tle", directory + "/one.tle", "--stations", write_file(directory, "sites.csv", format_sites(1)), "--start", format_time(EPOCH.timestamp()),
                      "--duration", "5h" if IS_CONTROL else "2h", "--strict", "--previous", write_file(directory, "previous.csv", HEADER + "".join(rows)))
    return "gap of" not in result.stderr, f"--strict exits {result.returncode}: {result.stderr.splitlines()[0]}"


CASES = {"unchanged_inputs": check_unchanged_inputs, "daily_maximum": check_daily_maximum, "foreign_station": check_foreign_station, "gap_at_end": check_gap_at_end}
run_cases(CASES)
