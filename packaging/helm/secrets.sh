#!/usr/bin/env bash
# Prints the Secrets that the chart needs with certificates.source=plimsoll. To renew them, or to publish
# a revocation, run it again. It contacts no cluster. Needs plimsoll, and a CA from `plimsoll certs ca`.
# Usage: [CELL=NAME] [CLUSTER_DOMAIN=cluster.local] packaging/helm/secrets.sh CA_DIR NAMESPACE RELEASE | kubectl apply --server-side -f -
set -euo pipefail
usage="usage: $0 CA_DIR NAMESPACE RELEASE"
ca=${1:?$usage} namespace=${2:?$usage} prefix=${3:?$usage}
cell=${CELL:-$prefix} # as the value cell.name, whose default is the release's name
[[ $prefix == *plimsoll* ]] || prefix+=-plimsoll
domain=$namespace.svc.${CLUSTER_DOMAIN:-cluster.local}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

{
	plimsoll certs issue replica store --cell "$cell" --addr "*.$prefix-store.$domain" --ca-dir "$ca" --out "$work/store"
	plimsoll certs issue operator operator --ca-dir "$ca" --out "$work/operator"
	plimsoll certs issue biller biller --addr "$prefix-biller.$domain" --ca-dir "$ca" --out "$work/biller"
	for name in archiver deliver; do
		plimsoll certs issue reader "$name" --addr "$prefix-$name.$domain" --ca-dir "$ca" --out "$work/$name"
	done
	plimsoll certs signer --addr "$prefix-signer.$domain" --ca-dir "$ca" --out "$work/signer"
} >/dev/null

for dir in "$work"/*; do
	printf -- '---\napiVersion: v1\nkind: Secret\nmetadata: {name: "%s", namespace: "%s"}\ndata:\n' "$prefix-${dir##*/}-tls" "$namespace"
	for file in "$dir"/*.pem; do
		echo "  ${file##*/}: $(base64 <"$file" | tr -d '\n')"
	done
done
