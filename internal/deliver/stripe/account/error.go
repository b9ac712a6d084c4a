package account

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/stripe/stripe-go/v85"
)

// Error is a call that failed.
type Error struct {
	Status  int // of Stripe's reply, or 0 if no reply could be read
	Code    string
	Param   string // the parameter at fault, if Stripe names one
	Message string
	doing   string
}

// keyForm also matches the partly masked key that Stripe quotes in its errors.
var keyForm = regexp.MustCompile(`\b[a-z]+_(test|live)_[\w*]*\*[\w*]*|\b[sr]k_(test|live)_\w+`)

// explain turns one of the SDK's errors into an Error. It does not wrap the error, whose text may have the key.
func (a *Account) explain(doing string, err error) *Error {
	failure := &Error{doing: doing, Message: err.Error()}
	if reply, ok := errors.AsType[*stripe.Error](err); ok {
		failure.Status, failure.Code, failure.Message = reply.HTTPStatusCode, string(reply.Code), reply.Msg
		failure.Param = reply.Param
	}
	if reply, ok := errors.AsType[*stripe.V2RawError](err); ok {
		failure.Status, failure.Code, failure.Message = reply.HTTPStatusCode, reply.Code, reply.Message
	}
	failure.Message = keyForm.ReplaceAllString(strings.ReplaceAll(failure.Message, a.key, "[key]"), "[key]")
	return failure
}

func (e *Error) Error() string {
	if e.Status == 0 {
		return fmt.Sprintf("%s: no answer from Stripe: %.500s", e.doing, e.Message)
	}
	return fmt.Sprintf("%s: Stripe answered %d: %.500s", e.doing, e.Status, e.Message)
}

// isDuplicate reports whether Stripe already has an event's identifier. Version 1 of the API gives no code for that.
func (e *Error) isDuplicate() bool {
	return e.Code == "duplicate_meter_event" || e.Status == http.StatusBadRequest && strings.Contains(e.Message, "already exists with identifier")
}

func statusOf(err error) int {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Status
	}
	return 0
}

// IsRejection reports whether Stripe found fault with this request, as opposed to the key, the rate or itself.
func IsRejection(err error) bool {
	status := statusOf(err)
	return status == http.StatusBadRequest || status == http.StatusPaymentRequired || status == http.StatusNotFound
}

// IsUnknownCustomer reports whether Stripe answered that it has no such customer.
func IsUnknownCustomer(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Code == string(stripe.ErrorCodeResourceMissing) && failure.Param == "customer"
}

// IsForbidden reports whether the key lacks a permission.
func IsForbidden(err error) bool { return statusOf(err) == http.StatusForbidden }

// HadNoEffect reports whether a failed call certainly changed nothing in Stripe.
func HadNoEffect(err error) bool {
	return statusOf(err)/100 == 4 && statusOf(err) != http.StatusConflict
}

// IsServerError reports whether Stripe itself answered that it had failed. The call may still have had its effect.
func IsServerError(err error) bool { return statusOf(err)/100 == 5 }
