"""Made-up orbits and sites, and calls of the offline plan commands."""
import csv
import datetime
import io
import os
import subprocess
import sys
import tempfile

PASSVPN = os.environ.get("PASSVPN", "passvpn")


def append_checksum(line):
    return line + str(sum(int(character) if character.isdigit() else character == "-" for character in line) % 10)


def format_tle(name, number, epoch, node_degrees=50.0, anomaly_degrees=10.0, inclination_degrees=97.5):
    day = epoch.timetuple().tm_yday + (epoch.hour * 3600 + epoch.minute * 60) / 86400
    return "\n".join([name, append_checksum(f"1 {number:05d}U 26999A   {epoch.year % 100:02d}{day:012.8f}  .00002000  00000+0  20000-3 0  999"),
                      append_checksum(f"2 {number:05d} {inclination_degrees:8.4f} {node_degrees:8.4f} 0010000  90.0000 {anomaly_degrees:8.4f} 15.15000000  100"), ""])


def format_sites(count, antenna_count=1):
    return "name,latitude,longitude,elevation_mask,antenna_count\n" + "".join(
        f"gs-{index + 1:02d},{78 - index * 47 % 150},{index * 97 % 360 - 180},5,{antenna_count}\n" for index in range(count))


def write_file(directory, name, text):
    with open(os.path.join(directory, name), "w") as file:
        file.write(text)
    return os.path.join(directory, name)


def run_plan(*arguments):
    return subprocess.run([PASSVPN, "plan", *map(str, arguments)], capture_output=True, text=True, timeout=120, check=False)


def parse_plan(text):
    return [{**row, **{key: datetime.datetime.fromisoformat(row[key]).timestamp() for key in ("start", "end")}} for row in csv.DictReader(io.StringIO(text))]


def run_cases(cases):
    """Each case takes a directory and returns (is_broken, summary). The exit code is 1 if any is broken, and 2 after a set-up error."""
    broken = []
    for name in [argument for argument in sys.argv[1:] if not argument.startswith("--")] or cases:
        try:
            with tempfile.TemporaryDirectory() as directory:
                is_broken, summary = cases[name](directory)
        except Exception as error:
            print(f"SET-UP FAILED: {name}: {error!r}")
            sys.exit(2)
        print(f"{name}: {summary}")
        broken += [name] * is_broken
    print(f"BUG: wrong results in {', '.join(broken)}" if broken else "OK: every case has the expected result")
    sys.exit(1 if broken else 0)
