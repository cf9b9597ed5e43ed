package io.stillframe.node;

import io.stillframe.meta.Founding;
import io.stillframe.meta.Member;
import io.stillframe.protocol.RangeDescriptor;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Who a node is.
 *
 * @param token names the disk, from the moment that it was found empty
 * @param address where the node was when its token was made; null in the files of releases up to 0.5.0
 * @param founding how its cluster began, or null until it is in one
 * @param replicasToCreate whether it has yet to create its store and its log and, if it is a founder, the first replicas
 */
record Identity(
        int format,
        String token,
        @Nullable String address,
        int nodeId,
        @Nullable Founding founding,
        boolean replicasToCreate) {
    static final int FORMAT = 1;

    /** The same fields, once 0.7.1 or later has run on the directory as a member. Earlier releases refuse it. */
    static final int FORMAT_AFTER_UPGRADE = 4;

    /** The same, once it has also opened the log. A start can end between the two. */
    static final int FORMAT_WITH_LOG_NOTES = 5;

    /** The same, once the upgrade to 0.8.0 is being finalized. Release 0.7.1 refuses it. */
    static final int FORMAT_OF_V080 = 6;

    /** In place of {@link #FORMAT_WITH_LOG_NOTES} while an outage is on probation, since 0.7.1 would serve by the lagging time. */
    static final int FORMAT_ON_PROBATION = 7;

    /** Once the upgrade to 0.8.1 is being finalized. Release 0.8.0 refuses it. */
    static final int FORMAT_OF_V081 = 8;

    static final int FORMAT_OF_V07 = 3;

    static Identity blank(RandomGenerator random, String address) {
        return new Identity(FORMAT, randomName(random), address, RangeDescriptor.NO_NODE, null, false);
    }

    static String randomName(RandomGenerator random) {
        return HexFormat.of().toHexDigits(random.nextLong());
    }

    Identity as(int id, Founding cluster) {
        return new Identity(format, token, address, id, cluster, true);
    }

    boolean isFounder() {
        return founding != null && founding.founders().stream().anyMatch(member -> member.id() == nodeId);
    }

    /** Whether the row gives this node's id to another disk, or its disk another id. */
    boolean isContradictedBy(Member member) {
        return (member.id() == nodeId) != member.token().equals(token);
    }

    Identity inFormat(int other) {
        return new Identity(other, token, address, nodeId, founding, replicasToCreate);
    }

    Identity withReplicasCreated() {
        return new Identity(format, token, address, nodeId, founding, false);
    }
}
