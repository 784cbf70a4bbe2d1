# Bug 141: fixed
"""If the response to `token issue` is lost, the retry issues a second token, and nobody has the first one's secret.

With --control the proxy loses no response.
"""

import json

from client_helpers import IS_CONTROL, LocalCluster, TcpProxy, report_verdict, wait_until

with LocalCluster() as cluster:
    urls, leader_index, lost_chunks = cluster.config["coordinators"], cluster.find_leader_index(), []

    def list_token_ids():
        _, body = wait_until(
            lambda: (response := cluster.send_request(leader_index, "GET", "/v1/tokens"))[0] == 200 and response, 30
        )
        return [token["id"] for token in json.loads(body)["tokens"] if token["user"] == "alice"]

    def drop_response_after_issue(is_request, chunk_index, byte_count):
        if IS_CONTROL or is_request or lost_chunks or chunk_index == 0 or not list_token_ids():
            return True
        lost_chunks.append(chunk_index)
        return False

    config_path = cluster.write_config("proxy.json", [TcpProxy(urls[leader_index], drop_response_after_issue).url])
    issued_id = cluster.run_json_command("token", "issue", "alice", "--json", config_path=config_path)["id"]
    token_ids = list_token_ids()

assert IS_CONTROL or lost_chunks, "precondition: the proxy has dropped no response"
report_verdict(token_ids != [issued_id], f"`token issue` printed {issued_id}; the user's tokens are {token_ids}")
