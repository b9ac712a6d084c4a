# Rows list their adjustments only on request

**Problem.** A row includes corrections to earlier windows, and the stream did not say which. So a receiver could not book late usage to its own month.

The stream already had them for Stripe, as each row's `adjustments`. `GET /v1/bills`, `bills --follow` and deliveries to a webhook or Kafka now give them too, on request.

They are not given by default. A row has at most 1,000 lines in each part, and receivers have been sized for that. Its adjustments are all in part 0, with lines for each window that they correct, so a host that returns after a week can make a row 168 times larger. And each page reads all the adjustments of its windows, which are not stored by tenant. That cost was not measured.
