openapi: 3.1.0
info:
  title: paulimesh
  version: "1"
  description: Pauli propagation jobs on a cluster. Times are Unix seconds. On status 503, retry on any coordinator.
security:
  - token: []
paths:
  /v1/jobs:
    post:
      operationId: submitJob
      summary: Submit a job, and return once it is durable
      parameters:
        - $ref: "#/components/parameters/request_id"
        - $ref: "#/components/parameters/user"
        - $ref: "#/components/parameters/priority"
        - $ref: "#/components/parameters/tags"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
      responses:
        "201": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listJobs
      summary: List jobs, newest first
      parameters:
        - $ref: "#/components/parameters/user"
        - $ref: "#/components/parameters/state"
        - $ref: "#/components/parameters/tags"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/before"
      responses:
        "200": {$ref: "#/components/responses/JobPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getStatus
      summary: Get a job's status
      parameters:
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteJob
      summary: Delete a job that is not active, with its result and files
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/result:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getResult
      summary: Get the result (200), or the status of a job that is active (202), failed or cancelled (409)
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/previous"
        - $ref: "#/components/parameters/previous_index"
      responses:
        "200": {$ref: "#/components/responses/Result"}
        "202": {$ref: "#/components/responses/Status"}
        "409": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/progress:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getProgress
      summary: Get the repetitions completed so far; for a tolerance, those of the latest cutoff
      responses:
        "200": {$ref: "#/components/responses/Result"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/input:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getInput
      summary: Get the job file
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/operator:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: exportOperator
      summary: Stream a kept or refused operator
      parameters:
        - $ref: "#/components/parameters/point"
        - $ref: "#/components/parameters/largest"
        - $ref: "#/components/parameters/previous"
        - $ref: "#/components/parameters/previous_index"
      responses:
        "200": {$ref: "#/components/responses/Operator"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: cancelJob
      summary: Cancel an active job, and discard its saved layers and finished runs
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/resume:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: resumeJob
      summary: Resume a refused, paused, failed or cancelled job
      description: >-
        A refused, paused or failed job keeps its finished runs and saved layers, apart from those that from_start
        discards. A first or lower partition_capacity discards them all. A cancelled job has lost both, and keeps only
        its previous results.
        from_start does nothing to a job that is queued or running; another partition_capacity restarts it.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Resumption"}}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/extend:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: extendJob
      summary: Add repetitions to a job that kept its operator
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Extension"}}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/priority:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: setPriority
      summary: Change a job's priority
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Priority"}}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get the workers and totals
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    delete:
      operationId: forgetWorker
      summary: Forget a worker that is down (administrator)
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers/{id}/drain:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: drainWorker
      summary: Move jobs and files off a worker (administrator)
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers/{id}/undrain:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: undrainWorker
      summary: Use a drained worker again (administrator)
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    post:
      operationId: issueToken
      summary: Issue a token (administrator)
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "201": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTokens
      summary: List the tokens (administrator)
      responses:
        "200": {$ref: "#/components/responses/TokenList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    delete:
      operationId: revokeToken
      summary: Revoke a token (administrator)
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/whoami:
    get:
      operationId: getAccount
      summary: Get the token's user
      responses:
        "200": {$ref: "#/components/responses/Account"}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: getHealth
      summary: Get this coordinator's role, also without an etcd quorum
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get this coordinator's Prometheus metrics
      responses:
        "200": {description: Prometheus text format, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    id: {name: id, in: path, required: true, description: A job's or token's id or a worker's name, schema: {type: string}}
    request_id:
      name: request_id
      in: query
      description: Submissions of one user with the same value create one job
      schema: {type: string}
    user:
      name: user
      in: query
      description: Only the administrator may name another user. At most 64 bytes
      schema: {type: string, maxLength: 64}
    priority:
      name: priority
      in: query
      description: Replaces the job file's priority
      schema: {type: integer, minimum: -1000000, maximum: 1000000}
    state:
      name: state
      in: query
      description: A job state, or active for the first three
      schema: {enum: [queued, running, paused, refused, succeeded, failed, cancelled, active]}
    tags: {name: tags, in: query, description: "Up to 32 tags, separated by commas; a listed job has all", schema: {type: string}}
    name: {name: name, in: query, description: A part of the job's name, schema: {type: string}}
    since: {name: since, in: query, description: Earliest Unix time of submission, schema: {type: number, minimum: 0}}
    until: {name: until, in: query, description: Submitted before this Unix time, schema: {type: number, minimum: 0}}
    limit:
      name: limit
      in: query
      description: Page size
      schema: {type: integer, minimum: 1, maximum: 5000, default: 100}
    before:
      name: before
      in: query
      description: The previous page's next_before
      schema: {type: integer, minimum: 0}
    wait:
      name: wait
      in: query
      description: Seconds to wait for the job to end; more than 60 counts as 60
      schema: {type: number, minimum: 0, default: 0}
    previous:
      name: previous
      in: query
      description: Selects the result that the job had before it was extended, resumed or recomputed
      schema: {type: boolean, default: false}
    previous_index:
      name: previous_index
      in: query
      description: Selects one of the job's previous results; 0 is the oldest
      schema: {type: integer, minimum: 0}
    point:
      name: point
      in: query
      description: Index into the result's points
      schema: {type: integer, minimum: 0, default: 0}
    largest:
      name: largest
      in: query
      description: Only this many terms, by descending magnitude
      schema: {type: integer, minimum: 1, maximum: 10000000}
  responses:
    Status:
      description: The job's status
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    JobPage:
      description: One page of jobs
      content: {application/json: {schema: {$ref: "#/components/schemas/JobPage"}}}
    Empty:
      description: Done
      content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
    Result:
      description: The result document
      content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    Job:
      description: The job file
      content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
    Operator:
      description: The operator's terms
      content: {application/json: {schema: {$ref: "#/components/schemas/Operator"}}}
    Cluster:
      description: The cluster's status
      content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
    Token:
      description: The new token
      content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
    TokenList:
      description: The tokens without their secrets
      content: {application/json: {schema: {$ref: "#/components/schemas/TokenList"}}}
    Account:
      description: The caller
      content: {application/json: {schema: {$ref: "#/components/schemas/Account"}}}
    Health:
      description: The coordinator's role
      content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
    Error:
      description: An error
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Empty: {type: object}
    Job: {type: object, description: "See job-format.md. OpenQASM must be inlined as circuit.qasm_source."}
    State: {enum: [queued, running, paused, refused, succeeded, failed, cancelled]}
    Status:
      type: object
      properties:
        id: {type: string}
        name: {type: string}
        user: {type: string}
        priority: {type: integer}
        tags: {type: array, items: {type: string}}
        state: {$ref: "#/components/schemas/State"}
        message: {type: string}
        layer: {type: integer}
        layer_count: {type: integer}
        repeat: {type: integer, description: The repetitions of the circuit. `extend` raises it.}
        saved_layer: {type: [integer, "null"]}
        term_count: {type: integer}
        workers: {type: array, items: {type: string}}
        thread_count: {type: integer}
        memory_bytes: {type: integer}
        run_count: {type: integer}
        finished_run_count: {type: integer}
        progress: {type: number}
        recovery_count: {type: integer}
        submitted_at: {type: number}
        started_at: {type: [number, "null"]}
        finished_at: {type: [number, "null"]}
        estimated_end_at: {type: [number, "null"]}
        error: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/JobError"}]}
        arithmetic_version: {type: integer}
        recomputed_from_arithmetic_version: {type: [integer, "null"]}
        has_previous_result: {type: boolean}
        previous_result_count: {type: integer}
    JobError:
      type: object
      required: [code, message]
      properties:
        code: {enum: [capacity_exceeded, invalid_input, record_damaged, internal_error]}
        message: {type: string}
        kind: {enum: [partition_capacity, index_ceiling, memory]}
        point: {type: integer}
        layer: {type: integer}
        partition: {type: integer}
        term_count: {type: integer}
        required_count: {type: integer}
        half_time_step: {type: boolean}
        capacity: {type: integer}
    JobPage:
      type: object
      properties:
        jobs: {type: array, items: {$ref: "#/components/schemas/Status"}}
        next_before: {type: [integer, "null"], description: Null on the last page}
    Result:
      type: object
      description: results.md and accuracy.md describe all fields.
      required: [state, points, statistics]
      properties:
        format_version: {type: integer}
        name: {type: string}
        state: {$ref: "#/components/schemas/State"}
        error: {$ref: "#/components/schemas/JobError"}
        points: {type: array, items: {$ref: "#/components/schemas/Point"}}
        warning: {type: string, description: Present if the tolerance was missed}
        output_repetitions:
          type: array
          items: {type: integer}
          description: If each point has one value, the repetitions that consecutive points belong to
        engine_version: {type: string}
        arithmetic_version: {type: integer}
        convergence: {type: array, items: {type: object}}
        statistics: {type: object}
    Point:
      type: object
      properties:
        observable: {type: string}
        cutoff: {type: number}
        parameters: {type: object, additionalProperties: {type: number}}
        finished: {type: boolean}
        values: {type: array, items: {type: array, items: {type: [number, "null"]}}}
        gradients: {type: array, items: {type: object, additionalProperties: {type: number}}}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
        operator_digest: {type: [string, "null"]}
    Step:
      type: object
      properties:
        term_count: {type: integer}
        retained_fraction: {type: number}
        retained_norm_squared: {type: number}
        truncated_norm_squared: {type: number}
        truncated_l1: {type: number}
        damped_norm_squared: {type: number}
    Operator:
      type: object
      properties:
        format_version: {type: integer}
        qubits: {type: integer}
        terms: {type: array, items: {type: array, prefixItems: [{type: string}, {type: array}, {type: number}]}}
    Resumption:
      type: object
      properties:
        partition_capacity: {type: [integer, "null"]}
        from_start: {type: boolean}
    Extension:
      type: object
      required: [repeat]
      properties:
        repeat: {type: integer}
    Priority:
      type: object
      required: [priority]
      properties:
        priority: {type: integer}
    Cluster:
      type: object
      properties:
        leader: {type: string}
        policy: {enum: [fair, fifo]}
        arithmetic_version: {type: integer, description: That of new jobs}
        job_counts: {type: object, additionalProperties: {type: integer}}
        under_replicated_job_count:
          type: [integer, "null"]
          description: Null, and its metric absent, while the leader counts, and in place of 0 while a worker verifies its files
        workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
    Worker:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
        machine: {type: string}
        incarnation: {type: string, description: Changes when the process restarts}
        arithmetic_version: {type: integer}
        state: {enum: [up, draining, drained, isolated, down]}
        message: {type: string, description: Why it is isolated or its disk takes no writes}
        thread_count: {type: integer}
        used_thread_count: {type: integer}
        memory_bytes: {type: integer}
        memory_used_bytes: {type: integer}
        disk_free_bytes: {type: integer}
        attempt_count: {type: integer}
        file_count: {type: integer}
        unverified_file_count: {type: integer, description: Those of its files that it has yet to verify}
    TokenRequest:
      type: object
      required: [user]
      properties:
        user: {type: string}
        token: {type: string, pattern: "^pm_[0-9a-f]{64}$", description: "A new random secret, with which a retry gives the same token. By default the leader generates one"}
    Token:
      type: object
      required: [id, user, created_at]
      properties:
        id: {type: string}
        user: {type: string}
        created_at: {type: number}
        token: {type: string, description: Only in the response that issues it}
    TokenList:
      type: object
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    Account:
      type: object
      properties:
        user: {type: string}
        is_administrator: {type: boolean}
    Health:
      type: object
      properties:
        name: {type: string}
        is_leader: {type: boolean}
        leader: {type: [string, "null"]}
        message: {type: string}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: object, properties: {code: {type: string}, message: {type: string}}}
