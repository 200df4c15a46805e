"""Three gateways with 100,000 open streams and 251 shards keep losing their leaders after one of them has returned, while the queues drain.

They share 8 cores with the benchmark's runner, which takes about 20 GB of memory. --control has a tenth of the streams.
"""
import glob
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

MAX_ELECTION_COUNT, WINDOW_S = 251, 60


def count_elections(directory: str) -> int:
    return sum(pathlib.Path(path).read_text().count("msg=leading") for path in glob.glob(directory + "/cluster-*/logs/gateway-*.log"))


def measure_drain(bench: str, directory: str) -> int:
    log_path = pathlib.Path(directory, "log")
    subprocess.run([bench, "generate", "open-streams", directory + "/workload", "--scale", "1" if "--control" in sys.argv else "10", "--downlink-share", "0"], check=True)
    command = [bench, "run", directory + "/workload", "--output", directory + "/output", "--data-dir", directory, "--heap-mib", "4096"]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as runner:
        try:
            while runner.poll() is None and "draining the queues" not in log_path.read_text():
                time.sleep(1)
            counts, deadline = [count_elections(directory)], time.monotonic() + WINDOW_S
            if not counts[0]:
                raise OSError(f"the run did not reach its drain: {log_path.read_text()[-500:]}")
            while runner.poll() is None and time.monotonic() < deadline:
                time.sleep(1)
                counts.append(count_elections(directory))  # A finished run removes these logs.
            return max(counts) - counts[0]
        finally:
            runner.kill()  # The nodes end with it.


def main() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    try:
        with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory:
            election_count = measure_drain(os.environ["PASSVPN_BENCH"], directory)
    except (OSError, KeyError, subprocess.CalledProcessError) as error:
        print(f"SET-UP FAILED: {error!r}")
        return 2
    print(f"{'BUG' if election_count > MAX_ELECTION_COUNT else 'OK'}: {election_count} leaders were elected in the first {WINDOW_S} s of the drain")
    return int(election_count > MAX_ELECTION_COUNT)


sys.exit(main())
