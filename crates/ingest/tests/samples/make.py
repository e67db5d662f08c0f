"""Writes the same five records as real clients encode them. The fourth is too large, and must be rejected.

Needs pyarrow and opentelemetry-proto.
"""

import json
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
from google.protobuf.json_format import MessageToJson, ParseDict
from opentelemetry.proto.collector.logs.v1.logs_service_pb2 import ExportLogsServiceRequest

HERE = Path(__file__).parent
LATENCIES = [0.0125, 2.5, None, 1.0, -0.0135]
ORIGINS = ["east", "a value that is long", "north", "west", None]
SIZES = [10**12, None, 7, 10**13, -3]


def write_stream(name, batches, **options):
    with pa.ipc.new_stream(HERE / name, batches[0].schema, options=pa.ipc.IpcWriteOptions(**options)) as out:
        for batch in batches:
            out.write_batch(batch)


def arrow():
    plain = pa.record_batch({"http.latency_s": LATENCIES, "origin": ORIGINS, "size": SIZES})
    write_stream("plain.arrows", [plain[:2], plain[2:]])
    write_stream("lz4.arrows", [plain], compression="lz4")

    # Each batch brings a new dictionary, or adds to the last.
    parts = [part.set_column(1, "origin", part["origin"].dictionary_encode()) for part in (plain[:2], plain[2:])]
    write_stream("dictionary.arrows", parts)
    whole = plain.set_column(1, "origin", plain["origin"].dictionary_encode())
    write_stream("delta.arrows", [parts[0], whole[2:]], emit_dictionary_deltas=True)

    # The fields lie behind columns of every layout, and the third latency is null only through its struct.
    latencies = pa.array([9.0 if value is None else value for value in LATENCIES], pa.float32())
    ones, kinds = pa.array([1] * 5), pa.array([0] * 5, pa.int8())
    write_stream("nested.arrows", [pa.record_batch({
        "nothing": pa.nulls(5),
        "time": pa.array(range(5), pa.timestamp("ms")),
        "tags": [["a"], [], None, ["b", "c"], []],
        "pairs": pa.array([[1, 2]] * 5, pa.list_(pa.int8(), 2)),
        "views": pa.array([[1]] * 5, pa.list_view(pa.int8())),
        "headers": pa.array([[("k", "v")]] * 5, pa.map_(pa.string(), pa.string())),
        "sparse": pa.UnionArray.from_sparse(kinds, [ones]),
        "dense": pa.UnionArray.from_dense(kinds, pa.array(range(5), pa.int32()), [ones]),
        "runs": pa.RunEndEncodedArray.from_arrays([5], ["x"]),
        "method": pa.array(["GET"] * 5).dictionary_encode(),
        "agent": pa.array(["a text that does not fit in a view"] * 5, pa.string_view()),
        "http": pa.StructArray.from_arrays([latencies], ["latency_s"], mask=pa.array([v is None for v in LATENCIES])),
        "origin": pa.array(ORIGINS, pa.string_view()),
        "size": pa.array([None if size is None else str(size) for size in SIZES], pa.large_string()),
    })])
    decimals = pa.array([None if value is None else Decimal(str(value)) for value in LATENCIES], pa.decimal128(9, 4))
    write_stream("decimal.arrows", [plain.set_column(0, "http.latency_s", decimals)])


def attributes(values):
    def any_value(value):
        if isinstance(value, dict):
            return {"kvlistValue": {"values": attributes(value)}}
        return {{str: "stringValue", int: "intValue", float: "doubleValue"}[type(value)]: value}

    return [{"key": key, "value": any_value(value)} for key, value in values.items() if value is not None]


def otlp():
    records = [{"http": {"latency_s": t}, "origin": o, "size": s} for t, o, s in zip(LATENCIES, ORIGINS, SIZES)]
    logs = [
        {"body": {"stringValue": "GET /"}, "attributes": attributes({"http.latency_s": LATENCIES[0], "size": SIZES[0]})},
        {"body": {"kvlistValue": {"values": attributes(records[1])}}, "timeUnixNano": 1, "flags": 1},
        {"body": {"stringValue": json.dumps(records[2])}},
        {"attributes": attributes(records[3])},
    ]
    request = ParseDict({"resourceLogs": [
        {"resource": {"attributes": attributes({"origin": "east"})}, "scopeLogs": [{"logRecords": logs}]},
        {"scopeLogs": [{"scope": {"attributes": attributes(records[4])}, "logRecords": [{}]}]},
    ]}, ExportLogsServiceRequest())
    (HERE / "otlp.protobuf").write_bytes(request.SerializeToString())
    (HERE / "otlp.json").write_text(MessageToJson(request, indent=None) + "\n")
    (HERE / "records.ndjson").write_text("".join(json.dumps(record) + "\n" for record in records))
    (HERE / "records.json").write_text(json.dumps(records, indent=1) + "\n")


arrow()
otlp()
