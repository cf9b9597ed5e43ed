package io.stillframe.sim;

import java.util.ArrayList;
import java.util.List;

/** The shapes in which a network fails. */
public final class Partitions {
    private Partitions() {}

    /** Replaces any partition with a random one. The favourite, such as a leader, is often the one cut off. */
    public static void impose(Simulator simulator, List<SimMachine> machines, SimMachine favourite) {
        SimNetwork network = simulator.network();
        network.heal();
        List<SimMachine> side = new ArrayList<>(List.of(favourite));
        if (simulator.chance(0.5)) {
            machines.stream().filter(_ -> simulator.chance(0.3)).forEach(side::add);
        }
        int shape = simulator.random().nextInt(5);
        for (SimMachine inside : side) {
            for (SimMachine outside : machines) {
                // Shape 4 cuts only some of the links, so that some machines bridge the two sides.
                if (side.contains(outside) || (shape == 4 && simulator.chance(0.5))) {
                    continue;
                }
                if (shape != 0) {
                    network.block(inside, outside);
                }
                if (shape != 1) {
                    network.block(outside, inside);
                }
            }
        }
        simulator.count(shape <= 1 ? "faults: one-way partitions" : "faults: two-way partitions");
        simulator.log(() -> "FAULT partition of shape " + shape + " around " + side);
    }
}
