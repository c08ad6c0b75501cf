#!/usr/bin/env bash
# Usage: scripts/with-s3-server.sh COMMAND...
# Runs COMMAND while SeaweedFS serves the empty S3 bucket `vsrlog` on loopback, and deletes its data
# afterwards. The first run installs it from conda-forge under the target directory, with micromamba.
#
# COMMAND gets VSRLOG_TEST_S3_ADDRESS (HOST:PORT), which makes the tests of archives and backups use the
# server, VSRLOG_TEST_S3_PID, and the server's credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
set -euo pipefail

prefix="$(realpath -m "${CARGO_TARGET_DIR:-$(dirname "$0")/../target}")/seaweedfs"
if [ ! -x "$prefix/bin/weed" ]; then
    micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge seaweedfs=4.18
fi

# Each of the server's four parts listens on an HTTP port and a gRPC port, and on a socket in /tmp.
read -ra ports < <(python3 -c '
import socket
sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(8)]
print(*(it.getsockname()[1] for it in sockets))')
options=() socket_paths=() index=0
for part in s3 master volume filer; do
    options+=("-$part.port=${ports[index]}" "-$part.port.grpc=${ports[index + 1]}")
    socket_paths+=("/tmp/seaweedfs-$part-grpc-${ports[index + 1]}.sock")
    index=$((index + 2))
done
data_directory=$(mktemp -d)
unset "${!AWS_@}"
export AWS_ACCESS_KEY_ID=vsrlog-test AWS_SECRET_ACCESS_KEY=vsrlog-test-secret NO_PROXY=127.0.0.1 no_proxy=127.0.0.1

env -C "$data_directory" "$prefix/bin/weed" -logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 \
    -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=1000 \
    -filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0 "${options[@]}" \
    >"$data_directory/log" 2>&1 &
server_pid=$!
stop_server() {
    kill -KILL $server_pid || true
    wait $server_pid 2>/dev/null || true
    rm -rf "$data_directory" "${socket_paths[@]}"
}
trap stop_server EXIT
export VSRLOG_TEST_S3_ADDRESS="127.0.0.1:${ports[0]}" VSRLOG_TEST_S3_PID=$server_pid

# Usage: put_object PATH CONTENT
put_object() {
    curl --silent --fail --output /dev/null --max-time 30 --aws-sigv4 aws:amz:us-east-1:s3 \
        --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
        -X PUT --data-binary "$2" "http://$VSRLOG_TEST_S3_ADDRESS/$1"
}
until put_object vsrlog "" || true; put_object vsrlog/ready ready; do
    if ((SECONDS > 600)) || ! kill -0 $server_pid; then
        tail -n 20 "$data_directory/log" >&2
        echo "error: SeaweedFS did not start" >&2
        exit 1
    fi
    sleep 0.2
done

"$@"
