"""A gateway needs 512 MiB for 300 spacecraft. The field workload takes more, at least while it drains.

It takes about 15 minutes and 24 GB of disk. --control runs the short form of the workload.
"""
import json
import os
import subprocess
import sys
import tempfile

LIMIT_BYTES = 512 << 20


def measure_peak_rss(bench: str, directory: str) -> int:
    workload, output = os.path.join(directory, "workload"), os.path.join(directory, "output")
    subprocess.run([bench, "generate", "field", workload, "--seed", "413", "--live-commands", *["--short"] * ("--control" in sys.argv)], check=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as spacecraft_directory:
        # A busy machine makes the run invalid, but its report still has the memory.
        subprocess.run([bench, "run", workload, "--output", output, "--heap-mib", "2048", "--spacecraft-data-dir", spacecraft_directory], check=False)
    with open(os.path.join(output, "report.json")) as report:
        return json.load(report)["totals"]["gateway_rss_with_drain_bytes"]


def main() -> int:
    try:
        with tempfile.TemporaryDirectory() as directory:
            peak_bytes = measure_peak_rss(os.environ["PASSVPN_BENCH"], directory)
    except (OSError, KeyError, subprocess.CalledProcessError) as error:
        print(f"SET-UP FAILED: {error!r}")
        return 2
    print(f"{'BUG' if peak_bytes > LIMIT_BYTES else 'OK'}: a gateway took {peak_bytes >> 20} MiB")
    return int(peak_bytes > LIMIT_BYTES)


sys.exit(main())
