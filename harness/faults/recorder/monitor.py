"""Records what an operator's monitoring sees: each node's metrics, and the jobs."""

import contextlib
import http.client
import time

from harness.waits import Failed

SCRAPE_SECONDS = 0.5
METRICS = {
    "scanned_bytes": "stillframe_export_scanned_bytes_total",
    "running": "stillframe_exports_running",
    "queued": "stillframe_exports_queued",
    "nodes": "stillframe_cluster_nodes",
    "live_nodes": "stillframe_cluster_live_nodes",
    "under_replicated": "stillframe_cluster_under_replicated_ranges",
    "process": "process_start_time_seconds",
    "resident_bytes": "process_resident_memory_bytes",
    "heap_bytes": 'jvm_memory_max_bytes{area="heap"}',
}
JOB_FIELDS = ("job", "kind", "state", "done_bytes", "scanned_bytes")


def connect_http(address, tls):
    """A node serves HTTP two ports above its own."""
    host, port = address.rsplit(":", 1)
    if tls:
        return http.client.HTTPSConnection(host, int(port) + 2, timeout=5, context=tls)
    return http.client.HTTPConnection(host, int(port) + 2, timeout=5)


def scrape(address, tls, record, stop):
    connection = connect_http(address, tls)
    while not stop.wait(SCRAPE_SECONDS):
        start = time.monotonic()
        try:
            connection.request("GET", "/metrics")
            page = connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            connection.close()
            continue
        values = dict(line.rpartition(" ")[::2] for line in page.splitlines())
        found = {field: float(values[name]) for field, name in METRICS.items() if name in values}
        if found:
            record.add("metrics", node=address, start=start, end=time.monotonic(), **found)


def watch_jobs(cli, record, stop):
    recorded = {}
    while not stop.wait(1.5):
        start = time.monotonic()
        with contextlib.suppress(Failed):  # During an outage.
            jobs = [{field: job[field] for field in JOB_FIELDS} for job in cli("job", "list")["jobs"]]
            changed = [job for job in jobs if job != recorded.get(job["job"])]
            recorded.update((job["job"], job) for job in changed)
            record.add("jobs", start=start, end=time.monotonic(), changed=changed)
