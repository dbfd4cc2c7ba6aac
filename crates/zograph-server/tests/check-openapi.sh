#!/usr/bin/env bash
# Tests a new server against its own OpenAPI document with schemathesis (`pip install schemathesis`).
# Usage: check-openapi.sh PATH_OF_ZOGRAPH [SCHEMATHESIS_OPTION...]
set -euo pipefail
zograph=$(realpath "$1")
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

coproc server { exec "$zograph" serve --store data --listen 127.0.0.1:0 --log-level warn --exit-on-stdin-close; }
read -r _ _ url <&"${server[0]}"
trap 'kill "$server_PID"; wait; rm -rf "$directory"' EXIT

# Short names, which the generator often produces, so that requests get past "no such table".
"$zograph" commit --server "$url" <<'JSON'
[{"op": "create_table", "table": "A", "kind": "node", "primary_key": "a",
  "columns": [{"name": "a", "type": "string"}, {"name": "b", "type": "int64", "nullable": true}]},
 {"op": "create_table", "table": "B", "kind": "edge", "from": "A", "to": "A"},
 {"op": "insert", "table": "A", "row": {"a": "", "b": 0}}]
JSON

# A request can match the document and still be refused, as for an unknown column or a wrong cursor.
schemathesis run "$url/openapi.json" --seed 1 --max-examples 25 --workers 2 \
    --exclude-checks positive_data_acceptance "$@"
