package kubetest

// These types have the fields of Kubernetes objects that the tests read.

type list[T any] struct{ Items []T }

type metadata struct {
	Name, UID, DeletionTimestamp string
	Labels                       map[string]string
}

type podObject struct {
	Metadata metadata
	Spec     struct {
		NodeName, Hostname, Subdomain, ServiceAccountName, RestartPolicy string

		TerminationGracePeriodSeconds int
		InitContainers, Containers    []container
		Volumes                       []volume
		SecurityContext               struct {
			RunAsUser, RunAsGroup, FSGroup int
			SupplementalGroups             []int
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef struct{ Name, Key string }
		}
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
	SecurityContext struct {
		RunAsUser    *int
		Capabilities struct{ Add []string }
	}
	LivenessProbe, ReadinessProbe *probe
}

type probe struct {
	HTTPGet                                         struct{ Path, Port string }
	PeriodSeconds, TimeoutSeconds, FailureThreshold int
}

type volume struct {
	source
	Name                  string
	HostPath              *struct{ Path, Type string }
	PersistentVolumeClaim *struct{ ClaimName string }
	Projected             *struct {
		DefaultMode uint32
		Sources     []source
	}
}

// source is where a volume's files come from.
type source struct {
	Secret, ConfigMap   *selection
	ServiceAccountToken *struct{ Path string }
	DownwardAPI         *struct{} // used only for an account's namespace
}

type selection struct {
	Name, SecretName string
	DefaultMode      uint32
	Items            []struct{ Key, Path string }
}

type service struct {
	Metadata metadata
	Spec     struct {
		Selector                 map[string]string
		PublishNotReadyAddresses bool
	}
}

type certificate struct {
	Spec struct {
		SecretName, CommonName, Duration string

		IsCA                   bool
		DNSNames, URIs, Usages []string
		Subject                struct{ OrganizationalUnits []string }
		IssuerRef              struct{ Name string }
	}
}
