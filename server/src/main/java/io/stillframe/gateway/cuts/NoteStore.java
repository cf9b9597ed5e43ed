package io.stillframe.gateway.cuts;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a keeper's notes outlast its process. Futures complete on the control loop, and never fail. */
public interface NoteStore {
    CompletableFuture<List<Note>> load();

    CompletableFuture<Void> save(List<Note> notes);
}
