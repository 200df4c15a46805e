"""K35: a repeated `POST /v1/plan/rollback` with the same Idempotency-Key runs again after 1,024 keyed changes by any customer's administrator.

--control makes 100 such changes.
"""
from netcluster import *


def call_with_key(cluster, connection, account, method, path, body, key):
    connection.request(method, "/v1/" + path, body is not None and json.dumps(body) or None, {"Authorization": "Bearer " + cluster.profiles[account]["token"], "Idempotency-Key": key})
    response = connection.getresponse()
    content = json.loads(response.read())
    require_value(response.status == 200, f"{method} {path} returned {response.status}: {content}")
    return content


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        require_command(cluster, "operator", "fleet", "engineer", "add", "admin", "alpha", "--role", "administrator")
        time.sleep(0.5)
        require_command(cluster, "operator", "fleet", "device", "add", "laptop", "admin", "admin.json")
        load_profile(cluster, "admin", cluster.directory + "/admin.json")
        plan_passes(cluster, [(1000, 1400), (2000, 2400)])
        plan_passes(cluster, [(1000, 1400)])
        connection, started_at = cluster.connect_api("gateway-1", 30), time.time()
        first = call_with_key(cluster, connection, "operator", "POST", "plan/rollback", {}, "rollback-1")
        for index in range(100 if is_control else 1024):
            call_with_key(cluster, connection, "admin", "POST", "fleet/engineers", {"name": f"user-{index}", "customer": "alpha"}, f"add-{index}")
        second = call_with_key(cluster, connection, "operator", "POST", "plan/rollback", {}, "rollback-1")
        plan = require_api(cluster, "operator", "GET", "plan")
        return first["version"] != plan["version"], f"the rollback gave version {first['version']}, and its repeat {time.time() - started_at:.1f} s later version {second['version']}; the plan has {len(plan['contacts'])} contacts, expected 2"


run_reproduction(reproduce_bug)
