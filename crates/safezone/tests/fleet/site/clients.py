"""Sends the records x = 1 to 100 to the site at argv[2], with the client that argv[1] names."""

import gzip
import json
import sys
import urllib.request

client, site = sys.argv[1:]
VALUES = list(range(1, 101))


def post(path, body, headers):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert json.load(opener.open(urllib.request.Request(site + path, body, headers)))["accepted"] == len(VALUES)


def opentelemetry():
    from opentelemetry.exporter.otlp.proto.http import Compression
    from opentelemetry.exporter.otlp.proto.http.log_exporter import OTLPLogExporter
    from opentelemetry.sdk.logs import LoggerProvider
    from opentelemetry.sdk.logs.export import BatchLogRecordProcessor

    provider = LoggerProvider()
    exporter = OTLPLogExporter(site + "/v1/logs?key=body", compression=Compression.Gzip)
    provider.add_log_record_processor(BatchLogRecordProcessor(exporter))
    for x in VALUES:
        provider.get_logger("edge").emit(body="GET /", attributes={"x": x})
    provider.shutdown()


def pyarrow():
    import pyarrow as pa

    table, sink = pa.table({"path": ["/"] * len(VALUES), "x": VALUES}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as stream:
        stream.write_table(table)
    post("/v1/records", sink.getvalue().to_pybytes(), {"Content-Type": "application/vnd.apache.arrow.stream"})


def shipper():
    """As Vector and Fluent Bit send, and retry: a gzipped array with quoted numbers and no key."""
    body = gzip.compress(json.dumps([{"x": str(x)} for x in VALUES]).encode())
    for _ in range(2):
        post("/v1/records?key=body", body, {"Content-Type": "application/json", "Content-Encoding": "gzip"})


globals()[client]()
