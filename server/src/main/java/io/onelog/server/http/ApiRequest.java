package io.onelog.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.onelog.server.http.ApiException.Code;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A routed and authenticated request. Its methods throw {@link ApiException} on bad input. */
public final class ApiRequest {
  private final Caller caller;
  private final String clientHost;
  private final Map<String, String> pathParameters;
  private final Map<String, String> queryParameters;
  private final byte[] body;
  private String changeDescription = "";
  private boolean isChangeStored;
  private boolean isChangeSent;

  ApiRequest(
      Caller caller,
      String clientHost,
      Map<String, String> pathParameters,
      Map<String, String> queryParameters,
      byte[] body) {
    this.caller = caller;
    this.clientHost = clientHost;
    this.pathParameters = pathParameters;
    this.queryParameters = queryParameters;
    this.body = body;
  }

  public Caller getCaller() {
    return caller;
  }

  public boolean isFromLoopback() {
    return InetAddress.ofLiteral(clientHost).isLoopbackAddress();
  }

  /** Tells the {@link ChangeLog} what the path does not. It must hold no secret. */
  public void setChangeDescription(String description) {
    changeDescription = description;
  }

  /** Makes the {@link ChangeLog} log this request even if it ends in a refusal. */
  public void markChangeStored() {
    isChangeStored = true;
  }

  /** The same for a change whose refusal may answer only a repetition of it. */
  public void markChangeSent() {
    isChangeSent = true;
  }

  boolean isChangeSent() {
    return isChangeSent;
  }

  boolean isChangeStored() {
    return isChangeStored;
  }

  String getChangeDescription() {
    return changeDescription;
  }

  /** Refuses the request unless the caller has {@code permission} on {@code resource}. */
  public void checkPermission(Permission permission, String resource) {
    checkPermission(caller, permission, resource);
  }

  static void checkPermission(Caller caller, Permission permission, String resource) {
    if (permission != Permission.NONE
        && permission != Permission.AUTHENTICATED
        && !caller.isAllowed(permission, resource)) {
      if (!caller.isUpToDate()) {
        throw new ApiException(
            Code.UNAVAILABLE,
            "cannot confirm the permission '%s' of user '%s': the node does not reach the controller"
                .formatted(permission.formatRule(resource), caller.getName()));
      }
      throw new ApiException(
          Code.FORBIDDEN,
          "user '%s' lacks the permission '%s'"
              .formatted(caller.getName(), permission.formatRule(resource)));
    }
  }

  public String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name), name);
  }

  /** Returns a path parameter that names a resource on which the caller has {@code permission}. */
  public String getAuthorizedName(String parameterName, Permission permission) {
    String resource = getPathParameter(parameterName);
    checkPermission(permission, resource);
    return resource;
  }

  /** Returns whether the caller has {@code permission} on {@code resource}, or sees everything. */
  public boolean isVisible(Permission permission, String resource) {
    return isClusterVisible() || caller.isAllowed(permission, resource);
  }

  public boolean isClusterVisible() {
    return caller.isAllowed(Permission.DESCRIBE_CLUSTER, "");
  }

  /** As {@link #getAuthorizedName}, for a resource that must be {@linkplain #isVisible visible}. */
  public String getVisibleName(String parameterName, Permission permission) {
    return isClusterVisible()
        ? getPathParameter(parameterName)
        : getAuthorizedName(parameterName, permission);
  }

  /** Returns a path parameter that must be a non-negative integer, such as a node id. */
  public int getIntPathParameter(String name) {
    String text = getPathParameter(name);
    if (!text.matches("[0-9]{1,9}")) {
      throw new ApiException(
          Code.INVALID_REQUEST,
          "%s must be an integer from 0 to 999999999, got '%s'".formatted(name, text));
    }
    return Integer.parseInt(text);
  }

  public Optional<String> getQueryParameter(String name) {
    return Optional.ofNullable(queryParameters.get(name));
  }

  /** Returns the query parameter {@code name}, which must be true or false if it is present. */
  public Optional<Boolean> getBooleanQueryParameter(String name) {
    String text = queryParameters.get(name);
    if (text != null && !text.matches("true|false")) {
      throw new ApiException(
          Code.INVALID_REQUEST, "%s must be true or false, got '%s'".formatted(name, text));
    }
    return Optional.ofNullable(text).map(Boolean::valueOf);
  }

  /** Returns the query parameter {@code name}, which must be within the inclusive bounds. */
  public Optional<Long> getLongQueryParameter(String name, long min, long max) {
    String text = queryParameters.get(name);
    if (text != null
        && (!text.matches("[0-9]{1,18}")
            || Long.parseLong(text) < min
            || Long.parseLong(text) > max)) {
      throw new ApiException(
          Code.INVALID_REQUEST,
          "%s must be an integer from %d to %d, got '%s'".formatted(name, min, max, text));
    }
    return Optional.ofNullable(text).map(Long::valueOf);
  }

  /** Refuses a query parameter outside {@code names}, because a misspelled filter selects all. */
  public void checkQueryParameterNames(List<String> names) {
    for (String name : queryParameters.keySet()) {
      if (!names.contains(name)) {
        throw new ApiException(
            Code.INVALID_REQUEST,
            "unknown query parameter '%s'; expected one of %s".formatted(name, names));
      }
    }
  }

  /**
   * Decodes the JSON body as the record {@code type}. Unknown fields are refused. An absent field
   * is null or 0, so the record's constructor checks it with {@link #requireField}; the message of
   * an {@link IllegalArgumentException} from that constructor goes to the client. No other error
   * message quotes a value, which might be a secret.
   */
  public <T> T readBody(Class<T> type) {
    try {
      T document = Json.MAPPER.readValue(body, type);
      if (document == null) {
        throw new ApiException(Code.INVALID_REQUEST, "the body must be a JSON object");
      }
      return document;
    } catch (IOException e) {
      throw new ApiException(Code.INVALID_REQUEST, describeFailure(e));
    }
  }

  /** Throws {@link IllegalArgumentException} if the field called {@code name} was absent. */
  public static void requireField(@Nullable Object value, String name) {
    if (value == null) {
      throw new IllegalArgumentException("the field '" + name + "' is required");
    }
  }

  private static String describeFailure(IOException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException e -> "unknown field '" + e.getPropertyName() + "'";
      case ValueInstantiationException e when e.getCause() instanceof IllegalArgumentException c ->
          String.valueOf(c.getMessage());
      case JsonMappingException e when !e.getPath().isEmpty() ->
          e.getPath().stream()
              .map(step -> step.getFieldName() == null ? "" + step.getIndex() : step.getFieldName())
              .collect(Collectors.joining(".", "the field '", "' has an invalid value"));
      case JsonParseException _ -> "the body is not valid JSON";
      default -> "the body must be one JSON object with the documented fields";
    };
  }
}
