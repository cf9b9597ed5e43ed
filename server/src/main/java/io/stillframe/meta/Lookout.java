package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where to look for a successor's claim, and how to tell one that counts. Both times are the cluster's own.
 *
 * @param bornAt when it last opened with another cluster's keys. A claim of an earlier fork is of a history that has ended
 * @param sourceSince the same, or the last {@code reopen}. A claim of an earlier fork counts only if it is new since then
 */
public record Lookout(long bornAt, long sourceSince, List<Place> places) {
    /** In a cluster that has always been the source, every claim counts. So it needs no first look, nor a row that 0.7.1 lacks. */
    public Lookout {
        places = places.stream()
                .map(place ->
                        sourceSince == 0 && place.dismissed() == null ? new Place(place.uri(), Dismissed.NONE) : place)
                .toList();
    }

    /** One collection. Nothing is dismissed there until a look has succeeded since {@code sourceSince}. */
    public record Place(String uri, @Nullable Dismissed dismissed) {}

    /**
     * The claims up to this number in that collection stop nothing, for as long as the cluster has been the source since then.
     *
     * @param claim the one with that number, as text, since a copy may be begun anew. Release 0.8.0 did not note it
     */
    public record Dismissed(
            long sourceSince,
            String collectionId,
            int number,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String claim) {
        public static final Dismissed NONE = new Dismissed(0, "", 0, null);
    }
}
