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
        - $ref: "#/components/parameters/lost"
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
        - $ref: "#/components/parameters/format"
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
      summary: Resume a refused, paused, failed or cancelled job, or recompute a job's lost data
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
  /v1/jobs/{id}/refine:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: refineJob
      summary: Continue an ended job with `accuracy` to a smaller tolerance or larger limits
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Accuracy"}}}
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
  /v1/cluster/save:
    post:
      operationId: saveRuns
      summary: Save all runs (administrator). Status 503 until they are saved, and 409 if one cannot be
      parameters:
        - {name: request_id, in: query, description: A repetition waits for the same saves, schema: {type: string}}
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
  /v1/backup:
    get:
      operationId: listBackupContents
      summary: List the tokens' digests and all job ids, for `paulimesh backup` (administrator)
      responses: &backup_responses
        "200": {description: See docs/backup.md}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restoreTokens
      summary: Restore a backup's tokens, for `paulimesh restore` (administrator)
      responses: *backup_responses
  /v1/backup/jobs:
    post:
      operationId: restoreJob
      summary: Restore a job, or list the files that it still needs (administrator)
      responses: *backup_responses
  /v1/backup/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: readBackupJob
      summary: Get a job's records and the references of its files (administrator)
      responses: *backup_responses
  /v1/backup/files/{id}:
    parameters:
      - {name: id, in: path, required: true, description: A file's name, schema: {type: string}}
      - {name: offset, in: query, required: true, description: "Start of the slice; offset: 0 is the first", schema: {type: integer}}
    get:
      operationId: readBackupSlice
      summary: Get a slice of a file (administrator)
      responses: *backup_responses
    post:
      operationId: restoreSlice
      summary: Send a slice of a file (administrator)
      parameters:
        - $ref: "#/components/parameters/job"
        - $ref: "#/components/parameters/copies"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/is_last"
      responses: *backup_responses
  /v1/catalog:
    get:
      operationId: getCatalog
      summary: List the files without a record, and tell whether etcd lacks confirmed writes (administrator)
      responses:
        "200":
          description: "`is_behind`, `message`, and `unknown_jobs` with `id`, `has_record`, `file_count` and `workers`"
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/accept:
    post:
      operationId: acceptCatalog
      summary: Continue without the writes that etcd lacks; no file is deleted (administrator)
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/unknown-jobs/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    delete:
      operationId: discardUnknownFiles
      summary: Delete a job's files that have no record (administrator)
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
      description: Submissions of one user with the same value create one job. A repeated one restores a lost input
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
    lost: {name: lost, in: query, description: Only jobs with lost_data, schema: {type: boolean, default: false}}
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
      description: Selects the result that the job had before it was extended, refined, resumed or recomputed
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
    format:
      name: format
      in: query
      description: JSON, or a NumPy array of records with the fields x, z and coefficient
      schema: {enum: [json, npy], default: json}
    largest:
      name: largest
      in: query
      description: Only this many terms, by descending magnitude
      schema: {type: integer, minimum: 1, maximum: 10000000}
    job: {name: job, in: query, required: true, description: Id of the file's job, schema: {type: string}}
    copies: {name: copies, in: query, required: true, description: Copies of the file, schema: {type: integer, minimum: 1}}
    end: {name: end, in: query, required: true, description: Start of the next slice, schema: {type: integer}}
    is_last: {name: is_last, in: query, description: Whether the slice ends the file, schema: {type: boolean, default: false}}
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
      content:
        application/json: {schema: {$ref: "#/components/schemas/Operator"}}
        application/octet-stream: {}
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
        accuracy: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Accuracy"}]}
        refinement_count: {type: integer}
        has_previous_result: {type: boolean}
        previous_result_count: {type: integer}
        lost_data: {type: array, items: {enum: [input, result, finished_runs, previous_result, operator, saved_layer]}}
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
        metadata: {type: object, description: The job's field of this name}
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
        cutoff: {type: [number, "null"], description: Null with a term budget}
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
        cancelled_at:
          type: number
          description: The `finished_at` of a cancelled extension. Without it, that extension's `repeat` counts as a retry.
    Accuracy:
      type: object
      description: A request needs one field, and leaves the others as they are. `max_seconds` determines `max_terms`.
      properties:
        tolerance: {type: [number, "null"]}
        max_terms: {type: [integer, "null"]}
        max_work: {type: [number, "null"]}
        max_seconds: {type: [number, "null"]}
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
        message: {type: string, description: "Why the cluster confirms nothing, or empty"}
        unknown_job_count: {type: integer, description: Jobs with files that have neither a record nor a tombstone}
        under_replicated_job_count:
          type: [integer, "null"]
          description: Null, and its metric absent, while the leader counts, and in place of 0 while a worker verifies its files
        single_domain_job_count:
          type: [integer, "null"]
          description: Jobs with a file whose copies are all in one failure domain. Null when the previous field is
        workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
    Worker:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
        machine: {type: string}
        failure_domain: {type: string, description: Empty if it is unknown}
        incarnation: {type: string, description: Changes when the process restarts}
        arithmetic_version: {type: integer}
        state: {enum: [up, draining, drained, isolated, stopping, down]}
        message: {type: string, description: Why it is isolated or gets no runs or its disk takes no writes}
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
