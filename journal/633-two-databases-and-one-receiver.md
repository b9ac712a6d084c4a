# Two databases and one receiver

A row's id is made of its window, tenant and part. A receiver that gets two billing databases' rows takes the second's for repeats.

The obvious fix is to put the database's identity in the ids of new deliveries. But nothing tells a new delivery from an old one whose state is lost, and a webhook relies on equal ids to survive that.

| What would choose the new ids | What would then be charged twice, in silence |
| --- | --- |
| A new state | Everything, once a state of 0.4.0 is lost |
| A database that a later release created | Everything in retention, once a machine with both files is lost and rebuilt |
| The database's cells | The same, if a cell was added or dropped meanwhile |

Those faults are likelier than the one that they would fix. So ids stay, a person gives the second delivery a prefix, and delivery stops wherever the receiver shows the clash:

- **Stripe** refuses an identifier that the state never tried.
- **Kafka** has the other delivery's place, which a new delivery tries on its own database.
- **A webhook** answers 2xx to a repeat, and shows nothing. That is bug 2305, which is open.
