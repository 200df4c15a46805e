"""An upload with --after (--control: without) fits a pass of 4.5 s, and must be admitted. It needs root."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        RecordingServer(cluster, "sat-001", 9001)
        start_pass(cluster)
        end_pass(cluster)
        dependency = send_stream(cluster, b"prepare", port=9001)
        aos = time.time() + 4
        los = aos + 4.5
        cluster.apply_plan([("gs-01", "sat-001", start, end, 2_000_000, 50_000_000) for start, end in ((aos, los), (aos + 3000, aos + 3600))])
        time.sleep(1)
        path = f"{cluster.directory}/upload"
        with open(path, "wb") as upload:
            upload.write(os.urandom(1_000_000))
        code, _, errors = cluster.run_command("a1", "send", "sat-001:9000", path, "--lifetime", "10m", *([] if is_control else ["--after", dependency]))
        sleep_until(los + 2)
        return code == 3, f"exit {code}; received {[(len(entry['data']), entry['end']) for entry in server.connections]}; {errors.strip()}"


run_reproduction(reproduce_bug)
