package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.store.file.DurableFiles;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic attachment}. */
@Command(
    name = "attachment",
    description = "Save and fetch photos, drawings and other files of up to 256 MiB.",
    subcommands = {
      AttachmentCommand.Put.class,
      AttachmentCommand.Get.class,
      AttachmentCommand.Status.class,
      AttachmentCommand.Delete.class
    })
public final class AttachmentCommand {
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final int POLL_INTERVAL_MILLIS = 50;
  private static final String STANDARD_STREAM = "-";
  private static final String REFERENCE_DESCRIPTION = "The output of 'baltic attachment put'.";

  private static String getAttachmentPath(String reference) {
    return "/v1/attachments/" + ApiClient.encodeComponent(reference);
  }

  private static void checkTimeout(int timeoutMillis) {
    if (timeoutMillis < 0) {
      throw new IllegalArgumentException("--timeout-ms must be at least 0, got " + timeoutMillis);
    }
  }

  /**
   * Takes a {@code totalBytes} of -1 if the length of {@code input} is unknown. Returns the length.
   */
  private static long copyContent(InputStream input, OutputStream output, long totalBytes)
      throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long doneBytes = 0;
    try (ProgressBar progressBar = new ProgressBar()) {
      for (int byteCount = input.read(buffer); byteCount >= 0; byteCount = input.read(buffer)) {
        output.write(buffer, 0, byteCount);
        doneBytes += byteCount;
        progressBar.showBytes(doneBytes, totalBytes);
      }
    }
    return doneBytes;
  }

  @Command(
      name = "put",
      description = {
        "Store a file, wait until three other members hold it, and print its reference. Post the reference to share the file.",
        "Exits with 1 if it is stored but not saved in time. The reference is valid then too, and the node keeps trying."
      },
      footer = {
        "",
        "Example:",
        "  baltic post --data phone1 crew \"$(baltic attachment put --data phone1 crew photo.jpg)\""
      })
  static final class Put implements Callable<Integer> {
    @Mixin DataOption data = new DataOption();
    @Mixin JsonOption json = new JsonOption();

    @Parameters(index = "0", paramLabel = "CHANNEL", description = "A followed channel.")
    String channel = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        description = "Default: standard input.")
    Path file = Path.of(STANDARD_STREAM);

    @Option(
        names = "--wait",
        paramLabel = "saved|stored",
        description = "Wait for three other members (the default), or only for this device's disk.")
    PostCommand.State awaitedState = PostCommand.State.SAVED;

    @Option(
        names = "--timeout-ms",
        paramLabel = "N",
        description =
            "How long to wait while no part of an attachment is uploaded. Default: ${DEFAULT-VALUE}.")
    int timeoutMillis = 10_000;

    private boolean hasPrintedResult;

    @Override
    public Integer call() throws IOException, InterruptedException {
      checkTimeout(timeoutMillis);
      ApiClient client = ApiClient.forDataDirectory(data.directory);
      ObjectNode result = (ObjectNode) client.callWhileResponsive(() -> storeContent(client));
      String reference = result.path("reference").asText();
      // The reference has the only copy of the key, so an interrupted command prints it too.
      String storedLine = json.isEnabled ? result.toString() : reference;
      Runtime.getRuntime().addShutdownHook(new Thread(() -> printResultOnce(storedLine)));
      try {
        if (awaitedState == PostCommand.State.SAVED) {
          awaitSaved(client, reference, result);
        }
      } finally {
        printResultOnce(json.isEnabled ? result.toString() : reference);
      }
      if (awaitedState == PostCommand.State.SAVED && !isSaved(result)) {
        System.err.println(
            "baltic: the attachment is stored, but not saved yet; the node keeps trying");
        return ExitCodes.FAILURE;
      }
      return ExitCodes.SUCCESS;
    }

    private synchronized void printResultOnce(String line) {
      if (!hasPrintedResult) {
        hasPrintedResult = true;
        JsonOption.printLine(line);
        System.out.flush();
      }
    }

    private JsonNode storeContent(ApiClient client) throws IOException {
      boolean isStandardInput = file.toString().equals(STANDARD_STREAM);
      if (!isStandardInput && Files.isDirectory(file)) {
        throw new IllegalArgumentException("FILE must not be a directory, got " + file);
      }
      long size = !isStandardInput && Files.isRegularFile(file) ? Files.size(file) : -1;
      if (size > Attachments.MAX_BYTES) {
        throw new IllegalArgumentException(
            "an attachment must have at most " + Attachments.MAX_BYTES + " bytes, got " + size);
      }
      try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file)) {
        return client.postStream(
            ApiClient.getChannelPath(channel) + "/attachments?wait=stored",
            output -> copyContent(input, output, size));
      }
    }

    /** Updates the state and the holders in {@code result}. */
    private void awaitSaved(ApiClient client, String reference, ObjectNode result)
        throws IOException, InterruptedException {
      long size = result.path("size").asLong();
      long initialBytes = readServedBytes(client);
      long servedBytes = initialBytes;
      long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
      try (ProgressBar progressBar = new ProgressBar()) {
        while (!isSaved(result) && System.nanoTime() - deadlineNanos < 0) {
          Thread.sleep(POLL_INTERVAL_MILLIS);
          result.setAll(
              (ObjectNode) client.sendRequest("GET", getAttachmentPath(reference) + "/status"));
          result.remove("storedBytes");
          long previousBytes = servedBytes;
          servedBytes = readServedBytes(client);
          if (servedBytes > previousBytes) {
            deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            progressBar.showBytes(Math.min(size, servedBytes - initialBytes), size);
          }
        }
      }
    }

    private static long readServedBytes(ApiClient client) throws IOException {
      return client.getStatus().at("/counters/attachment_served_bytes").asLong();
    }

    private static boolean isSaved(JsonNode result) {
      return result.path("state").asText().equals("saved");
    }
  }

  @Command(
      name = "get",
      description =
          "Fetch an attachment. FILE appears only once it is complete; a repeated command resumes the download.",
      footer = {"", "Example:", "  baltic attachment get --data laptop1 ba1... photo.jpg"})
  static final class Get implements Callable<Integer> {
    @Mixin DataOption data = new DataOption();
    @Mixin JsonOption json = new JsonOption();

    @Parameters(index = "0", paramLabel = "REFERENCE", description = REFERENCE_DESCRIPTION)
    String reference = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        description = "A new file. Default: standard output.")
    Path file = Path.of(STANDARD_STREAM);

    @Option(
        names = "--timeout-ms",
        paramLabel = "N",
        description = "How long to wait while no holder sends a part. Default: ${DEFAULT-VALUE}.")
    int timeoutMillis = 30_000;

    @Override
    public Integer call() throws IOException, InterruptedException {
      checkTimeout(timeoutMillis);
      ApiClient client = ApiClient.forDataDirectory(data.directory);
      if (file.toString().equals(STANDARD_STREAM)) {
        if (json.isEnabled) {
          throw new IllegalArgumentException(
              "--json needs FILE, since the content takes standard output");
        }
        // Unlike System.out, this stream reports a closed pipe.
        fetchContent(client, new FileOutputStream(FileDescriptor.out));
      } else {
        long size = writeFile(client);
        json.printResult(
            String.format(Locale.ROOT, "wrote %,d bytes to %s", size, file),
            Json.createObject("file", file.toString(), "size", size));
      }
      return ExitCodes.SUCCESS;
    }

    long writeFile(ApiClient client) throws IOException, InterruptedException {
      checkFileAbsent();
      Path temporaryFile = file.resolveSibling(".baltic-" + UUID.randomUUID() + ".tmp");
      long size;
      try (FileChannel output =
          FileChannel.open(
              temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        temporaryFile.toFile().deleteOnExit();
        size = fetchContent(client, Channels.newOutputStream(output));
        output.force(false);
      }
      checkFileAbsent();
      DurableFiles.renameFile(temporaryFile, file);
      return size;
    }

    private void checkFileAbsent() throws FileAlreadyExistsException {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(file.toString());
      }
    }

    private long fetchContent(ApiClient client, OutputStream output)
        throws IOException, InterruptedException {
      return client.callWhileResponsive(() -> readContent(client, output));
    }

    private long readContent(ApiClient client, OutputStream output) throws IOException {
      String path = getAttachmentPath(reference);
      long size = client.sendRequest("GET", path + "/status").path("size").asLong();
      try (InputStream input = client.openContent(path + "?timeout_ms=" + timeoutMillis)) {
        long doneBytes = copyContent(input, output, size);
        if (doneBytes < size) {
          throw new IOException(
              "the download has stopped after "
                  + doneBytes
                  + " of "
                  + size
                  + " bytes; repeat the command to resume it");
        }
      }
      return size;
    }
  }

  @Command(
      name = "status",
      description =
          "Show how much of an attachment this device has, and whether an own one is saved.")
  static final class Status implements Callable<Integer> {
    @Mixin DataOption data = new DataOption();
    @Mixin JsonOption json = new JsonOption();

    @Parameters(paramLabel = "REFERENCE", description = REFERENCE_DESCRIPTION)
    String reference = "";

    @Override
    public Integer call() throws IOException {
      JsonNode status =
          ApiClient.forDataDirectory(data.directory)
              .sendRequest("GET", getAttachmentPath(reference) + "/status");
      String text =
          String.format(
              Locale.ROOT,
              "%,d of %,d bytes on this device%s",
              status.path("storedBytes").asLong(),
              status.path("size").asLong(),
              status.has("state") ? ", " + status.path("state").asText() : "");
      JsonOption.printLine(json.isEnabled ? status.toString() : text);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "delete",
      description =
          "Delete this device's copy, which cancels an own attachment that is not saved yet. A holder refuses.")
  static final class Delete implements Callable<Integer> {
    @Mixin DataOption data = new DataOption();
    @Mixin JsonOption json = new JsonOption();

    @Parameters(paramLabel = "REFERENCE", description = REFERENCE_DESCRIPTION)
    String reference = "";

    @Override
    public Integer call() throws IOException {
      ApiClient.forDataDirectory(data.directory)
          .sendRequest("DELETE", getAttachmentPath(reference));
      String text = "this device has no copy of the attachment";
      json.printResult(text, Json.createObject("result", text));
      return ExitCodes.SUCCESS;
    }
  }
}
