{{- define "plimsoll.deliver" }}
name: deliver
args: [deliver]
config:
  to: {{ quote .Values.deliver.to }}
  state: /var/lib/plimsoll
{{- with .Values.deliver.secret }}
  secret-file: /etc/plimsoll/receiver/secret
mounts:
  - {name: receiver, mountPath: /etc/plimsoll/receiver, readOnly: true}
volumes:
  - {name: receiver, secret: {secretName: {{ quote . }}, defaultMode: 288}} # 0440
{{- end }}
{{- end }}

{{- if .Values.deliver.enabled }}
{{- $deliver := include "plimsoll.deliver" . | fromYaml | merge (dict "root" . "values" .Values.deliver) }}
{{- include "plimsoll.withDatabase" $deliver }}
{{- include "plimsoll.withClaim" $deliver }}
{{- include "plimsoll.deployment" $deliver }}
{{- end }}
