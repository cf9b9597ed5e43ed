package io.stillframe.node;

import io.stillframe.meta.Founding;
import io.stillframe.protocol.RangeDescriptor;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Who a node is.
 *
 * @param token names the disk, from the moment that it was found empty
 * @param founding how its cluster began, or null until it is in one
 * @param replicasToCreate whether it is a founder that has yet to write the cluster's first replicas
 */
record Identity(
        int format, String token, int nodeId, @Nullable Founding founding, boolean replicasToCreate) {
    static final int FORMAT = 1;

    static Identity blank(RandomGenerator random) {
        return new Identity(FORMAT, randomName(random), RangeDescriptor.NO_NODE, null, false);
    }

    static String randomName(RandomGenerator random) {
        return HexFormat.of().toHexDigits(random.nextLong());
    }

    Identity as(int id, Founding cluster) {
        boolean founder = cluster.founders().stream().anyMatch(member -> member.id() == id);
        return new Identity(format, token, id, cluster, founder);
    }

    Identity withReplicasCreated() {
        return new Identity(format, token, nodeId, founding, false);
    }
}
