"""Usage: killed_gateway_leaves_empty_stream.py [--control].

A gateway gets SIGKILL during concurrent deletions (--control: after them), and their clients do not repeat them.
Each pending stream must belong to a job. The other gateways follow, until one kill has hit a request between its two steps.
"""
import http.client
import ssl

from harness import *


def request_deletions(profile, gateway, statuses):
    context = ssl.create_default_context(cadata=profile["ca_certificate"])
    context.check_hostname = False
    connection = http.client.HTTPSConnection(gateway["api_url"].removeprefix("https://"), context=context, timeout=30)
    try:
        while len(statuses) < 200:
            connection.request("POST", "/v1/targets/sat-001/files/delete", json.dumps({"path": os.urandom(8).hex()}), {"Authorization": "Bearer " + profile["token"]})
            response = connection.getresponse()
            response.read()
            statuses.append(response.status)
    except (OSError, http.client.HTTPException):
        connection.close()


def count_streams_without_job(cluster):
    streams = cluster.run_json("stream", "list", "--pending", "--limit", "1000")["streams"]
    job_ids = {job["job_id"] for job in cluster.run_json("job", "list", "--limit", "1000")["jobs"]}
    return sum(stream["label"] not in job_ids for stream in streams)


def check_streams():
    with Cluster() as cluster:
        cluster.end_pass()
        profile = json.loads(read_file(cluster.description["engineer_profile"]))
        for gateway in profile["gateways"]:
            statuses = []
            threads = [threading.Thread(target=request_deletions, args=(profile, gateway, statuses)) for _ in range(32)]
            for thread in threads:
                thread.start()
            wait_until(lambda statuses=statuses: statuses.count(200) >= 40, 30, "first deletions", 0.001)
            if not IS_CONTROL:
                cluster.kill_node(gateway["name"])
            for thread in threads:
                thread.join()
            if IS_CONTROL:
                cluster.kill_node(gateway["name"])
            cluster.start_node(gateway["name"])
            time.sleep(8)
            if stream_count := count_streams_without_job(cluster):
                break
        return stream_count > 0, f"{stream_count} pending streams have no job"


enter_private_namespaces()
run_script(check_streams)
