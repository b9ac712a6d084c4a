package pods

import (
	"context"
	"fmt"

	v1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
)

// API is all that the collector asks of an API server, about one node.
type API interface {
	Node(context.Context) (*v1.Node, error)
	List(context.Context, metav1.ListOptions) (*v1.PodList, error)
	Watch(context.Context, metav1.ListOptions) (watch.Interface, error)
}

// client knows only the core group. The typed client would bring in every other, and 7 MiB of memory with them.
type client struct {
	rest       *rest.RESTClient
	parameters runtime.ParameterCodec
	node       string
}

// Connect returns the API that a kubeconfig file names, or with no file that of the pod's service account. It makes no request.
func Connect(kubeconfig, node string) (API, error) {
	config, err := rest.InClusterConfig()
	if kubeconfig != "" {
		config, err = clientcmd.BuildConfigFromFlags("", kubeconfig)
	}
	if err != nil {
		return nil, fmt.Errorf("give a usable --kubeconfig, or run in a pod that has a service account: %w", err)
	}
	scheme := runtime.NewScheme()
	if err := v1.AddToScheme(scheme); err != nil {
		return nil, err
	}
	config.APIPath, config.GroupVersion, config.UserAgent = "/api", &v1.SchemeGroupVersion, "plimsoll-collect"
	config.ContentType, config.NegotiatedSerializer = runtime.ContentTypeProtobuf, serializer.NewCodecFactory(scheme).WithoutConversion()
	config.QPS = -1 // it makes one request at a time
	c := &client{parameters: runtime.NewParameterCodec(scheme), node: node}
	c.rest, err = rest.RESTClientFor(config)
	return c, err
}

func (c *client) Node(ctx context.Context) (*v1.Node, error) {
	node := new(v1.Node)
	return node, c.rest.Get().Resource("nodes").Name(c.node).Timeout(requestWait).Do(ctx).Into(node)
}

func (c *client) List(ctx context.Context, options metav1.ListOptions) (*v1.PodList, error) {
	list := new(v1.PodList)
	return list, c.pods(options).Timeout(requestWait).Do(ctx).Into(list)
}

func (c *client) Watch(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
	options.Watch = true
	return c.pods(options).Watch(ctx)
}

func (c *client) pods(options metav1.ListOptions) *rest.Request {
	options.FieldSelector = fields.OneTermEqualSelector("spec.nodeName", c.node).String()
	return c.rest.Get().Resource("pods").VersionedParams(&options, c.parameters)
}
