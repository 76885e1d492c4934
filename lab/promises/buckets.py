"""The objects and the logs are spread over two buckets, each with a store of its own."""

from world import Faults, World


class TwoBuckets(Faults):
    OF_OTHERS = Faults.OF_OTHERS + ["kill_second_store", "freeze_second_store"] * 4

    @staticmethod
    def prepare(world: World) -> None:
        world.stores.append("store2")

    def kill_second_store(self) -> None:
        self.down(["store2"])

    def freeze_second_store(self) -> None:
        self.frozen([self.w.procs["store2"].pid], self.time)
