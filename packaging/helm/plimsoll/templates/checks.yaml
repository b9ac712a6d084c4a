{{/* Rules that involve several values. values.schema.json has the others. */}}
{{- $prefix := include "plimsoll.prefix" . }}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,45}$" $prefix) }}
{{- fail (printf "objects would be named %s-*, which must start with a letter, have no dot and be at most 46 characters: rename the release" $prefix) }}
{{- end }}
{{- if and .Values.deliver.enabled (not (and .Values.deliver.to .Values.biller.databaseSecret)) }}
{{- fail "deliver needs deliver.to, and PostgreSQL in biller.databaseSecret: two pods cannot share a SQLite file" }}
{{- end }}
{{- if and .Values.agent.enabled (not .Values.signer.enabled) (not (and .Values.agent.join.url .Values.agent.join.tokenSecret)) }}
{{- fail "agents get their certificates from a signer: set signer.enabled, or agent.join.url and agent.join.tokenSecret" }}
{{- end }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-store" $prefix) }}
{{- if and $running (le (mul 2 (int .Values.store.replicas)) (int $running.spec.replicas)) }}
{{- fail "store.replicas would leave no majority of the running replicas: run `plimsoll cell remove` for the others, and scale the StatefulSet down first" }}
{{- end }}
