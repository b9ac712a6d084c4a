#!/usr/bin/env bash
# Builds dist/plimsoll_VERSION_ARCH.deb. Needs Go and dpkg-deb. Usage: [DIST=DIR] packaging/build-deb.sh [VERSION]
set -euo pipefail
umask 022
cd "$(dirname "$0")/.."
version=${1:-$(sed -n 's/^## \([0-9][^ ]*\).*/\1/p' CHANGELOG.md | head -n 1)}
arch=$(go env GOARCH)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/larchpoint/plimsoll/internal/sys/release.version=$version" -o "$root/usr/bin/plimsoll" ./cmd/plimsoll
install -Dm644 -t "$root/lib/systemd/system" packaging/systemd/*.service
install -Dm644 -t "$root/lib/systemd/system/plimsoll-.service.d" packaging/systemd/hardening.conf
install -Dm644 -t "$root/lib/systemd/system/plimsoll-rescue.service.d" packaging/systemd/plimsoll-rescue.service.d/*
install -Dm755 -t "$root/usr/share/plimsoll" examples/rescue.sh
install -Dm640 -t "$root/etc/plimsoll" packaging/config/*.yaml
install -d "$root/etc/plimsoll/tls"
install -Dm644 -t "$root/usr/share/plimsoll" packaging/monitoring/{alerts.yml,dashboard.json}
install -Dm644 -t "$root/usr/share/doc/plimsoll" README.md CHANGELOG.md LICENSE
cp -r --no-preserve=mode docs "$root/usr/share/doc/plimsoll"
install -Dm755 -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
sed "s/@VERSION@/$version/; s/@ARCH@/$arch/" packaging/debian/control >"$root/DEBIAN/control"
(cd "$root" && printf '/%s\n' etc/plimsoll/*.yaml) >"$root/DEBIAN/conffiles"
mkdir -p "${DIST:=dist}"
dpkg-deb --root-owner-group --build "$root" "$DIST"
