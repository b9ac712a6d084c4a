# Bug 3962: a simulated clock stood while Stripe's lanes waited

**Area.** delivery

**Showed.** `TestAStripeStateOfRelease4GoesOnToExactInvoices` hung. Real time was not affected.

**Cause.** Since bug 4041, the lane that writes the serial number sleeps while it waits for the biller. The other lanes waited for it on a mutex, and `synctest` does not advance its clock then.

**Fix.** They wait on a channel.
