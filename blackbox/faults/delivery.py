"""Deliveries and their receivers are killed and paused."""

import time

from blackbox.faults.lane import Lane


class Delivery(Lane):
    faults = ["kill_all", "kill_one", "pause_one", "webhook_down", "kafka_down", "receiver_paused"]
    rest = (2, 6)

    def receiver(self) -> str:
        return self.rng.choice(["webhook", "kafka", "stripe"])

    def kill_all(self) -> str:
        self.seconds /= 4
        return self.outage(["consumer"], "kill", "deliver")

    def kill_one(self) -> str:
        return self.outage(["consumer"], "kill", "deliver-" + self.receiver())

    def pause_one(self) -> str:
        return self.freeze("consumer", "deliver-" + self.receiver())

    def webhook_down(self) -> str:
        return self.outage(["consumer"], "kill", "webhook")

    def kafka_down(self) -> str:
        return self.outage(["consumer"], "down", "kafka")

    def receiver_paused(self) -> str:
        """Its delivery is killed meanwhile, and so never learns what became of the requests that it had sent."""
        name = self.receiver()
        self.on("consumer", "sig", "STOP", name)
        time.sleep(2.5)
        self.outage(["consumer"], "kill", "deliver-" + name)
        self.on("consumer", "sig", "CONT", name)
        return name
