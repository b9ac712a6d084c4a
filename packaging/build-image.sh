#!/usr/bin/env bash
# Builds dist/image, an OCI image layout, with no container engine. The same inputs give the same digest.
# Needs Go, GNU tar, and Debian's ca-certificates and tzdata.
# Usage: [DIST=DIR] [ARCHS="amd64 arm64"] packaging/build-image.sh [VERSION]
set -euo pipefail
shopt -s inherit_errexit
umask 022
cd "$(dirname "$0")/.."
version=${1:-$(sed -n 's/^appVersion: //p' packaging/helm/plimsoll/Chart.yaml)}
image=${DIST:-dist}/image
user=65532
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

# blob TYPE stores its input in the image, and prints the fields of its descriptor.
blob() {
	local file sum
	file=$(mktemp -p "$work")
	cat >"$file"
	sum=$(sha256sum "$file" | cut -d' ' -f1)
	install -Dm644 "$file" "$image/blobs/sha256/$sum"
	printf '"mediaType": "application/vnd.oci.image.%s", "digest": "sha256:%s", "size": %d' "$1" "$sum" "$(stat -c %s "$file")"
}

# index DESCRIPTORS prints an image index.
index() {
	printf '{"schemaVersion": 2, "mediaType": "application/vnd.oci.image.index.v1+json", "manifests": [%s]}\n' "$1"
}

# build ARCH stores one architecture's image, and prints its descriptor.
build() {
	local platform="\"architecture\": \"$1\", \"os\": \"linux\"" layer config manifest
	CGO_ENABLED=0 GOOS=linux GOARCH=$1 go build -trimpath \
		-ldflags "-s -X github.com/larchpoint/plimsoll/internal/sys/release.version=$version" -o "$root/usr/bin/plimsoll" ./cmd/plimsoll
	tar -C "$root" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner -cf "$work/layer.tar" etc tmp usr var
	layer=$(gzip -n <"$work/layer.tar" | blob layer.v1.tar+gzip)
	config=$(
		blob config.v1+json <<-END
			{$platform,
			 "config": {"User": "$user:$user", "Entrypoint": ["/usr/bin/plimsoll"], "Env": ["PATH=/usr/bin"], "WorkingDir": "/",
			  "Labels": {"org.opencontainers.image.title": "plimsoll", "org.opencontainers.image.version": "$version"}},
			 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(sha256sum "$work/layer.tar" | cut -d' ' -f1)"]}}
		END
	)
	manifest=$(
		blob manifest.v1+json <<-END
			{"schemaVersion": 2, "mediaType": "application/vnd.oci.image.manifest.v1+json", "config": {$config}, "layers": [{$layer}]}
		END
	)
	echo "{$manifest, \"platform\": {$platform}}"
}

mkdir -p "$root/etc/ssl/certs" "$root/usr/share" "$root/var"
mkdir -m 1777 "$root/tmp" "$root/var/tmp"
printf '%s\n' root:x:0:0::/:/sbin/nologin "plimsoll:x:$user:$user::/:/sbin/nologin" >"$root/etc/passwd"
printf '%s\n' root:x:0: "plimsoll:x:$user:" plimsoll-append:x:65533:plimsoll >"$root/etc/group"
# Mozilla's authorities only. This machine's own bundle may also have private ones.
LC_ALL=C
awk 1 /usr/share/ca-certificates/mozilla/*.crt >"$root/etc/ssl/certs/ca-certificates.crt"
tar -C /usr/share --exclude=zoneinfo/{right,posix,localtime} -c zoneinfo | tar -C "$root/usr/share" -x
install -Dm644 -t "$root/usr/share/doc/plimsoll" LICENSE

rm -rf "$image"
manifests=
for arch in ${ARCHS:-$(go env GOARCH)}; do
	manifests+=${manifests:+, }$(build "$arch")
done
all=$(index "$manifests" | blob index.v1+json)
index "{$all, \"annotations\": {\"org.opencontainers.image.ref.name\": \"$version\"}}" >"$image/index.json"
echo '{"imageLayoutVersion": "1.0.0"}' >"$image/oci-layout"
echo "Built $image. Publish it with: crane push $image REPOSITORY:$version"
