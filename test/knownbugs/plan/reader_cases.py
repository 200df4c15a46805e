"""Offline cases of the schedule, site and fleet file readers (O27, O29). Usage: [CASE ...] [--control]. A rejection or a notice counts as correct."""
from orbitfiles import *

IS_CONTROL = "--control" in sys.argv
HEADER = "station,spacecraft,start,end,uplink_bps,downlink_bps"
ROW = "%s,sat-001,2027-01-09T12:00:00Z,2027-01-09T12:07:00Z,2000000,50000000"


def convert_lines(directory, lines, *options):
    result = run_plan("convert", write_file(directory, "input", "\n".join(lines) + "\n"), *options)
    return result, parse_plan(result.stdout)


def check_sorted_plan(directory):
    """`sort plan.csv` moves the header below the rows of stations that sort before "station"."""
    lines = [HEADER] + [ROW % name for name in ("tromso", "athens", "svalbard", "inuvik", "troll")]
    result, rows = convert_lines(directory, lines if IS_CONTROL else sorted(lines))
    return len(rows) != 5 and not result.stderr, f"{len(rows)} of 5 contacts, exit {result.returncode}, stderr {result.stderr!r}"


def check_sorted_sites(directory):
    lines = ["name,latitude,longitude,elevation_mask,antenna_count", "svalbard,78,15,5,1", "athens,38,23,5,1", "inuvik,68,-133,5,1"]
    result = run_plan("generate", "--tle", write_file(directory, "one.tle", format_tle("sat-001", 90001, datetime.datetime(2027, 1, 9))), "--start", "2027-01-09",
                      "--stations", write_file(directory, "sites.csv", "\n".join(lines if IS_CONTROL else sorted(lines))), "--min-passes", 0, "--max-gap", "24h")
    return result.stderr.startswith("booked") and "3 stations" not in result.stderr, f"3 sites in the file; stderr {result.stderr!r}"


def check_number_sign_id(directory):
    """The first column has a booking number such as #4411."""
    result, rows = convert_lines(directory, ["id," + HEADER, ("4411," if IS_CONTROL else "#4411,") + ROW % "gs-01", "own-7," + ROW % "gs-02"])
    return len(rows) != 2 and not result.stderr, f"{len(rows)} of 2 contacts, exit {result.returncode}, stderr {result.stderr!r}"


def check_confirmed_then_cancelled(directory):
    """An export has one row for each change of a booking. The control has only the last."""
    lines = [HEADER + ",id,status"] + [ROW % "gs-01" + ",booking-7," + status for status in ("CONFIRMED", "CANCELLED")[IS_CONTROL:]]
    result, rows = convert_lines(directory, lines)
    return bool(rows) and "removes the contact" in result.stderr, f"{len(rows)} contacts, expected 0 or a rejection; stderr {result.stderr!r}"


def check_offset_in_minutes(directory):
    """The column "UTC offset" is in minutes: -420 is UTC-7."""
    result, _rows = convert_lines(directory, [HEADER + ",UTC offset", "gs-01,sat-001,2027-01-09 12:00,2027-01-09 12:07,2000000,50000000," + ("-07:00" if IS_CONTROL else "-420")])
    return not result.stderr and "T19:00:00" not in result.stdout, f"expected 19:00Z or a rejection, got {result.stdout.splitlines()[1:]}, stderr {result.stderr!r}"


def check_gmat_observer_without_events(directory):
    """A report has two observers, and --station selects the one without events. In the control it has one event."""
    def format_observer(name, hours):
        rows = [f"09 Jan 2027 {hour}:00:00.000    09 Jan 2027 {hour}:07:00.000      420.0" for hour in hours]
        title = "Start Time (UTC)            Stop Time (UTC)               Duration (s)" if rows else "There are no contact events in the time interval."
        return [f"Observer: {name}", title, *rows, "", f"Number of events : {len(rows)}", ""]

    result, rows = convert_lines(directory, ["Target: sat-001", "", *format_observer("gs-01", [10, 12, 14]), *format_observer("gs-02", [16] * IS_CONTROL)],
                                 "--from", "gmat", "--station", "gs-02")
    return len(rows) > IS_CONTROL, f"{len(rows)} contacts at gs-02, expected {int(IS_CONTROL)}; stderr {result.stderr.splitlines()[0]!r}"


def initialize_fleet(directory, members):
    text = '''{"version": 1, "gateways": [{"name": "gateway-1", "host": "127.0.0.1"}], "customers": [{"name": "acme"}],
        "radios": [{"name": "radio-1", "address": "127.0.0.1:7401", "is_simulated": true}], %s}''' % members
    return subprocess.run([PASSVPN, "cluster", "init", write_file(directory, "fleet.json", text)], cwd=directory, capture_output=True, text=True, timeout=60, check=False)


def check_fleet_repeated_key(directory):
    """A second "stations" array was pasted into the fleet file."""
    result = initialize_fleet(directory, '"stations": [{"name": "gs-01", "latitude": 78.2, "longitude": 15.4}%s{"name": "gs-02"}]' % ("," if IS_CONTROL else '], "stations": ['))
    nodes = sorted(os.listdir(directory + "/deployment/nodes")) if result.returncode == 0 else None
    return result.returncode == 0 and "gs-01" not in nodes, f"exit {result.returncode}, nodes {nodes}"


def check_fleet_invalid_tle(directory):
    """A TLE in the fleet file has a wrong digit. `fleet spacecraft set-tle` checks its argument."""
    elements = format_tle("sat-001", 90001, datetime.datetime(2027, 1, 9)).replace("97.5", "97.5" if IS_CONTROL else "97.6").replace("\n", "\\n")
    result = initialize_fleet(directory, '"spacecraft": [{"name": "sat-001", "customers": ["acme"], "tle": "%s"}]' % elements)
    return not IS_CONTROL and result.returncode == 0 and "TLE" not in result.stderr.upper(), f"exit {result.returncode}, stderr {result.stderr[:80]!r}"


run_cases({name.removeprefix("check_"): function for name, function in dict(globals()).items() if name.startswith("check_")})
