// Package join lets a host get and renew its certificate with no operator. It has the join token, the signer and the
// host's side. journal/480-joining.md gives the reasons for its design.
package join

// signPath is the signer's only route. It takes a POST of a request, and returns a grant.
const signPath = "/v1/certificates"

// request asks for a host's certificate, with either a Token or a Certificate.
type request struct {
	Request     []byte `json:"request"`               // a signing request, in DER form, which proves the key
	Token       string `json:"token,omitempty"`       // to join
	Certificate []byte `json:"certificate,omitempty"` // to renew: any earlier certificate of the key, even an expired one
}

// grant is the signer's reply. All of its parts are in DER form.
type grant struct {
	Certificate []byte   `json:"certificate"`
	Roots       [][]byte `json:"roots"` // the signer's link.CAFile and link.HostCAFile
	Revocations [][]byte `json:"revocations"`
}
