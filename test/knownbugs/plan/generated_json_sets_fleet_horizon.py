"""A merge changes only the contacts that it names or overlaps (O26), and `status` warns before any spacecraft's plan ends (O34).

Trigger: a week is booked for sat-001 alone with `plan generate --json`, and merged. The control uses the CSV output of the same command.
"""
from linkcluster import *
from orbitfiles import format_sites, format_tle, run_plan, write_file

RATES = (2000000, 50000000)


def observe_other_spacecraft(cluster):
    problems = json.loads(cluster.run_command("status", "--json")[1])["problems"]
    metrics = cluster.call_api("GET", "/metrics", role="operator")[1].decode().splitlines()
    status, body = cluster.call_api("POST", "/v1/streams", {"target": "sat-002", "port": SINK_PORT, "expected_bytes": 100000000})
    if status // 100 == 2:
        cluster.run_command("stream", "cancel", body["stream_id"], role="engineer")
    return {"has_warning": any(problem["code"].startswith("plan_end") and "sat-002" in problem["message"] for problem in problems),
            "remaining_hours": round(float(next(line for line in metrics if line.startswith("passvpn_plan_remaining_seconds")).split()[1]) / 3600),
            "upload": "accepted" if status // 100 == 2 else f"{status} {body['message']}"}


def check_promise(is_control):
    contacts = [("gs-02", "sat-001", 2000, 2300, *RATES), ("gs-02", "sat-002", 3300, 3600, *RATES), ("gs-01", "sat-002", 0, 1, *RATES)]
    with Cluster(contacts) as cluster:
        cluster.apply_plan(contacts)
        before = observe_other_spacecraft(cluster)
        if not before["has_warning"] or before["upload"] != "accepted":
            raise SetupError(f"unexpected first state: {before}")
        elements = write_file(cluster.directory, "one.tle", format_tle("sat-001", 90001, datetime.datetime.now(datetime.timezone.utc)))
        sites = write_file(cluster.directory, "sites.csv", format_sites(1))
        generated = run_plan("generate", "--tle", elements, "--stations", sites, "--duration", "7d", *([] if is_control else ["--json"]))
        path = write_file(cluster.directory, "generated", generated.stdout)
        diff = cluster.run_command("plan", "diff", path, "--merge")[1]
        _exit_code, output = cluster.run_command("plan", "apply", path, "--merge")
        print(output)
        time.sleep(1)
        after = observe_other_spacecraft(cluster)
        return after != before, f"sat-002 before: {before}; after merging passes of sat-001: {after}; diff or apply mentions the horizon: {'horizon' in diff + output}"


run_script(check_promise)
